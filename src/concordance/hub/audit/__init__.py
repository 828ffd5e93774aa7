"""The audit record: what each answer leaves on this hub's disk, and on the others'."""
