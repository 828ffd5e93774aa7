"""The operator's standing orders, and the tokens that they grant."""
