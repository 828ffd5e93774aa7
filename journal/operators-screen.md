# A role that only reads, and one screen

## The role

To see who had asked, a privacy officer needed the admin token. The obvious design ranks the roles, with `read` between `ask` and `admin`. But `ask` can change things: it confirms and erases diagnoses, and
every question goes to the hospitals. So the two are side by side, and a route that needs `ask` refuses `read`. A route that someone adds without a thought for this role is therefore closed to it.
The test walks the hub's own table of routes, and not the OpenAPI document, which leaves some out.

It does not get an epoch's questions or cases, which are patients' text. It does get `explain`, and so each node's support, since that is what the audit record is.

A 0.4.0 hub decodes every token's role against a list of two, on the path of every request. So such a token is stored under a key of its own, which that hub copies and ignores.

## The screen

Only the last option was built.

| Option | Outcome |
|---|---|
| A table, as `status` prints | 250 rows are five screens, and the three that matter may be on any of them. |
| A grid of coloured squares | It fits, but names and causes need a pointer, and colour is the only signal. |
| A new endpoint that gathers every hub's figures | It adds a message between hubs, and goes dark with the hub that serves it. |
| **Names in columns, under one heading for each state, from every hub's `/v1/status` and `/metrics`** | 250 names of 14 letters, in four states, fit 1920 by 1080 with an eighth to spare. The hub gained only one path that other hubs' pages may call. |

Waits come from the histogram's buckets. Interpolating would print 17 ms for anything from 10 to 25, so the screen says "within 25 ms".

The browser test runs 7 real nodes. For 250, it widens a real hub's status on the way to the browser, so it shows the layout, and not what that many cost a hub.
