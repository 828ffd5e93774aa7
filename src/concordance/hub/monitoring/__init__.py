"""What operators watch: status, metrics and the checks behind the alerts."""
