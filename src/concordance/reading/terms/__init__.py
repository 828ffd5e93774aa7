"""Words and their stems, which the scorer and the guards on labelled cases must read alike."""
