"""Benchmarks of Halograph."""
