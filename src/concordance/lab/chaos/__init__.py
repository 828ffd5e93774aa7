"""`concordance chaos`: real processes under load and seeded faults, and a checker for P1 to P5."""
