"""The labelled cases: who each is, which edition names its answer, and which are removed."""
