"""The hub's end of its links, to nodes and to other replicas."""
