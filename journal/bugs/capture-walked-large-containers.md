# `export_model` took 49 s and 900 MiB for a global dictionary of a million entries

**Found by** an independent test of the clients. Release 0.4.0 took 0.1 s.

**Cause.** The [search for Python state](python-state-dropped-by-capture.md) built a path and a text for every entry after every pass, although only an unused method read the dictionary.

**Fix.** A container of over 4,096 entries is compared by its length and the identity of its entries, and restored from a shallow copy. The same export takes 1.1 s and 107 MiB.

**Cost.** A counter within an entry of such a container is not noticed.

**Test.** `test_large_container_is_compared_and_restored_without_a_walk`.
