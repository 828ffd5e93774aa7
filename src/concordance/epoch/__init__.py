"""The epoch record, the majority protocol that saves it, and its store."""
