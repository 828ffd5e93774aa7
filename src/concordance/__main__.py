"""`python -m concordance`."""

from concordance.cli.main import main

main()
