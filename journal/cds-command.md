# CDS Hooks as a command, and files of questions

**The problem.** The CDS Hooks example checked no caller, so each integrator had to supply a gateway. And a file of questions could be asked only through `evaluate`, which needs answers and prints none.

## The EHR's token

- **Passing it on to the hubs' sign-on** was the first idea. But a hook's token is used once, stands for the EHR and names one endpoint. Hubs remember a token so as to accept it again, which is the opposite.
- **PyJWT's own key client** blocks the loop while it fetches.
- **Sign-on's key fetcher and verifier**, called from the service, were chosen. Only the checks of `jti` and of the endpoint are new.

Sign-on lets a key that names no algorithm serve only RS256. CDS Hooks recommends RS384, so here such a key serves both. Used ids are kept in memory, so a restart or a second process would take a copy again within its few minutes.

## Files

`asyncio.gather` keeps 256 questions out, and a clinician with the same token waits behind them all. A low priority at the hubs would be a new mechanism. But `evaluate` already had a window that shrinks
when answers slow down. That moved into the client, and `ask_all` caps it at 16. Results come in order, so one from an older epoch is asked again.

With a hub, 40 nodes and the command all on one shared core, a file ran at 27 questions a second. A clinician with the same token waited 167 ms at the median, against 46 ms alone, and none of 100 was refused.

The first version hung after 1,024 questions, since it never gave back a result's place. Its test asked 600.
