"""The systems that Halograph is timed against."""
