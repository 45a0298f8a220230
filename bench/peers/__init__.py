"""The systems that Halograph is timed against."""

# With the default allocator, page faults make PyTorch up to twice as slow.
ALLOCATOR_ENVIRONMENT = {
    "LD_PRELOAD": "libjemalloc.so.2",
    "MALLOC_CONF": "thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1,oversize_threshold:0",
}
