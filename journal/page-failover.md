# The page, when its hub dies

The first page called only the hub that served it. With that hub killed, it said "Try again in a moment"
for ever, while two other hubs answered. A reload lost the typed text, and could not load anyway.

| Option | Why not, or why |
|---|---|
| A load balancer in front | It works, and `examples/haproxy.cfg` shows how. But it is one more thing that can die, and a consortium need not have one. |
| Send the browser to another hub's page | The token and the patient's text would have to cross origins in a URL, and so reach the browser's history. |
| A service worker that keeps the page | It would survive a reload too, but it needs a certificate that the browser fully trusts, and leaves code behind on a shared workstation. |
| **Call the other hubs from the loaded page** | Nothing is stored, the text stays where it is, and one variable holds the highest epoch. |

These were weighed on their properties. Only the last was built.

It needs cross-origin calls, which are an opening. So a hub allows only the origins of the consortium's
hubs, and only on the three paths that the page uses. The page's own policy lets it call nothing else.
Those origins come from the configuration or from a move that the authority signed, never from a token.

A killed hub refuses at once, but a paused one just stays silent. So the page asks the next hub after the
epoch's deadline and a second, without giving up on the first, and the first answer wins. An answer can
then be overtaken by one from a newer epoch, so `min_epoch` is not enough: the page checks each answer's
epoch again when it arrives.

What is left: a page that is reloaded while its hub is down can't load, and one that was opened before a
hub moved doesn't know the new URL.
