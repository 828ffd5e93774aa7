# Services: several records under one number

To be written.
