"""The systems that Halograph is timed against."""

# With the default allocator, page faults make PyTorch up to twice as slow.
ALLOCATOR_ENVIRONMENT = {
    "LD_PRELOAD": "libjemalloc.so.2",
    "MALLOC_CONF": "thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1,oversize_threshold:0",
}
# DGL's sparse product crashes with jemalloc. These settings keep freed tensors too, in huge pages.
DGL_ENVIRONMENT = {
    "DGLBACKEND": "pytorch",
    "GLIBC_TUNABLES": f"glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold={1 << 34}",
}
