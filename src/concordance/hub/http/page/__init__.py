"""The clinician's page: three static files that call the HTTP API."""
