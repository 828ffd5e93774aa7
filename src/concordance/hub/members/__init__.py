"""The epochs that hubs make by themselves so as to answer while many members are out."""
