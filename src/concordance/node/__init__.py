"""A hospital's process: its links to the hubs, its epoch pin, its scorer and its search."""
