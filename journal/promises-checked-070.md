# The outside check of 0.7.0

This follows [the check of 0.6.0](promises-checked.md). A model that wrote none of the product brought [the list](../tests/outside/PROMISES.md) and the checks up to date.
It took each rule from the manual, and read the source only for the layout of records and to trace failures. It found [one bug](bugs/settings-lost-in-a-bridge.md).
