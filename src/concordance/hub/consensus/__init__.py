"""What hub replicas agree on, and the links between them. It knows nothing of nodes or tables."""
