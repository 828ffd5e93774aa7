"""Sets the product beside rival rules, each under its own worst attack, with no cluster."""
