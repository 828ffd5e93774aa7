"""A whole consortium as processes on this machine, for tests and demonstrations."""
