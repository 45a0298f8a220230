"""Runs a cluster of real processes on this host and injects seeded faults."""
