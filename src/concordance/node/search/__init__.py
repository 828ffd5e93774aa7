"""The default scorer: finds the notes most like a question, and counts what they mention."""
