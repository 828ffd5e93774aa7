"""All that replicas agree on besides epochs: standing orders, and confirmed diagnoses.

standing, holds                  One hub's map of values, in memory and on disk
sqlite_errors                    Tells a damaged file from a failing disk
exchange, parts                  Passes a map between hubs
gate                             What may be written to a map, and how it is read
chain, core, keeper              The ledger, which decides each write to a map
pins, witnesses                  What the nodes keep, for hubs that are behind or restored
order_pages, removed_cases       The sealed pages in which they keep it
incarnation                      Recovers from the nodes, when every replica may have lost orders
currency                         Whether this hub has every acknowledged order
giving, addresses, callers/      Giving orders, and acting on them
confirmations                    A second map, with its own ledger
"""
