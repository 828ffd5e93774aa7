"""The hub's links to the nodes, and asking questions over them."""
