"""The open-loop load generator behind `concordance bench`."""
