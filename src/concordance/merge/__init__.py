"""The rule: scaling, rank, cutoff table and search. It knows no sockets or clocks."""
