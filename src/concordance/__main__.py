from concordance.cli.main import main

main()
