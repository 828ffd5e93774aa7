"""The clinician's page: static files that call the HTTP API."""
