"""A data folder and a backup that an earlier version wrote, and what they must hold."""
