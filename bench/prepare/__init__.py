"""Benchmarks of `halograph prepare`: its time and memory, and the cut of its partitions."""
