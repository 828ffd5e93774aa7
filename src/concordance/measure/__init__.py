"""What an operator runs to measure a real consortium: `evaluate`, `bench` and `node score`."""
