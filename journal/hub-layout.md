# The hub's layout

## The problem

Inside `hub/` there were 21 parts on 12 levels, and five imports ran upward. Parts were joined by assigning
callbacks to each other after construction, so no file showed who called whom. Three parts wrote link state.

## What was chosen

The layers are in `pyproject.toml`, where import-linter holds them, and no module of `hub/` may be outside one.
Two choices were not obvious.

**Replies travel down, not up.** The links had to hand replies to the fan-out, which itself needs the links to
send. That was the first callback. Making the fan-out the channel's handler would have removed it, but then the
fan-out would pass every other message on to the links. Splitting it worked better: `Flights` holds the
questions that are out and needs nothing, the links are built on it, and the fan-out on both.

**State is pushed down, and news is waited for.** The links used to ask the epochs what to announce to each new
node, and to call them on each change. Now the epochs tell the links what to announce, and anyone who cares about
a change waits on `links.changes` with a condition. That one small class also replaced the loops that polled.
The price is that a waiter learns of a change one turn of the loop later. That would matter for P4 if a hub could
answer in an old epoch during that turn, but `Epochs.current` reads the highest activation from the links directly.

The HTTP endpoints imported the class that joined everything, and that class imported them. They now get a plain
record of the parts that they call, and only `app.py` knows them all.
