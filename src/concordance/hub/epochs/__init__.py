"""The active epoch, the cutoff tables, and the one way to propose a new epoch."""
