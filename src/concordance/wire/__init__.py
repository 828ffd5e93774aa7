"""What travels between processes: messages, API types, activations, frames and TLS."""
