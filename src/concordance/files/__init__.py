"""Reading the files that users bring: labelled questions and documents."""
