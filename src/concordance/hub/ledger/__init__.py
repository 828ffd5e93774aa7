"""The ledger, in which replicas agree on the order of writes. core.py says how."""
