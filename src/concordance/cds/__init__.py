"""The CDS Hooks service, which shows a set when a clinician opens a chart."""
