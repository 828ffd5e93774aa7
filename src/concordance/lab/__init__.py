"""What tests the product: synthetic data, liars, rival rules, local clusters and faults."""
