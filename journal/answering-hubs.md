# Answering-only hubs
