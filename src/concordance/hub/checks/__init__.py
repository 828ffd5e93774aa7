"""What to check next for a set, by the labelled cases."""
