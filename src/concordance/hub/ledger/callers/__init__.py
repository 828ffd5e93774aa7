"""Who may call a hub: tokens, the hospitals' sign-on, and the check of each request."""
