# The HTTP cache counted file sizes instead of disk blocks

**Found by** the outside check of 0.2.0 (inputs). It was suspected from the code: an entry of 8 bytes occupies 4 KiB.

**Cause.** The budget summed file sizes.

**Fix.** Sizes are rounded up to 4 KiB. The existing tests now use ranges of 4,096 bytes instead of 1,000, with the same
capacity of three.

**Test.** `CountsAWholeDiskBlockForASmallRange` in tests/dataset/range_cache_test.cc.
