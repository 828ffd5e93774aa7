"""Setting up a consortium: its authority, the kits, and checks on them."""
