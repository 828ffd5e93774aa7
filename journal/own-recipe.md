# Each fit sets its own constants

**Decision:** a fit mixes four recipes, by the rarity of its conditions and by how wordy its notes are. It reads those from the counts
that have passed the privacy rules, and from the notes' median length. Only a snapshot that 0.8.0 made is fitted so.
