# The duration and the reliability of CI

## Duration

CI took 1,364 s on 32 idle cores: about 3 minutes for the build, 4 for clang-tidy, 7 for the tests with one timeout, and 8 for the
sanitizers, one after the other. The times below are CPU seconds of single runs on a loaded host.

| Change | Before | After |
|---|---|---|
| clang-tidy 22 instead of 19: `rebalancer.cc`, `leader_test.cc` | 15, 30 | 6, 12; all files take 2,470 |
| `-Og` instead of `-O1` with AddressSanitizer: `sparse_product.cc`, `jobs.cc`, `rebalancer.cc` | 113, 52, 12 | 33, 35, 10; both builds and their jobs take 5,900 |

`-O0` compiles the kernel in 13 s and the other files no faster. It was not run; unoptimized kernels would lengthen the jobs.

The sanitizer builds also run beside the linters, checkouts share the compiler cache, and idle pytest workers take over waiting
tests. These were not timed by themselves. Without a cache, the compilers and clang-tidy still need about 11,500 CPU seconds.

## Eight cores

On eight cores, compiling dominated both CI and development. These are CPU seconds of single runs on a loaded host.

| Option | `rebalancer.cc`, `job_report.cc` | Kept |
|---|---|---|
| GCC with `-O2` | 8.1, 18.5 | |
| GCC with `-O0` and a precompiled header of the libraries | 6.0, 11.7 | No: a small gain, for a second kind of binary |
| Clang with `-O0` and that header's templates instantiated | 3.9, about 9 | No: the tests would not run the released compiler's code |
| GCC with `-O2`, twelve files of the leader in one unit | 26 for all twelve | Yes, in groups of about ten |

Groups are formed by a hash of the file name, and include relative paths, because CMake's own unity build regroups a module when a file is added, and its absolute paths defeat a shared compiler cache. About 30 private names had to change. Four pairs of functions would have overloaded each other without an error, which is why `scripts/check_private_names.py` exists.

clang-tidy now skips a file whose inputs have passed before. The process-level tests run six at a time instead of three. Beside them, the C++ tests took 993 s. On a host that also did other work, the tests took 2,036 s, and the linters 790 s without a cache.

## Groups of tests and of linted files

CI had grown to 40 minutes on eight cores. These are CPU seconds of single runs, on a host whose cores were oversubscribed eightfold.

| Option | Before | After | Kept |
|---|---|---|---|
| `-O0` or `-Og` for `crash_backoff_test.cc` | 11.7 | 10.5, 10.9 | No: parsing and templates take the time |
| A precompiled header for clang-tidy: that test, `rebalancer.cc` | 6.3, 4.8 | 4.3, 4.2 | No |
| clang-tidy on a group of 13 files of the leader | About 5 for each | 8.5 for all | Yes |
| oneTBB's allocator for three seeds of the simulation, which spends a quarter of its time in `malloc` and `free` | 7.1 | 8.3 | No |

The tests are therefore compiled in groups too, for which about 20 private names changed. clang-tidy reads a group's concatenated text, because some checks skip included files. Its one loss is an unused `using` declaration whose name a later file of the group uses. A group with findings is checked file by file, which gives their locations.

The simulation is now the largest cost: its 300 main seeds take 534, and all its tests have about 1,700 seeds. Its profile is flat. The leader takes 28%, the polling client with its checkers 26%, and training under 3%, so only fewer seeds would shorten it much, and they are its coverage. The promise checker's tests follow, with 75 to 290 each, because their jobs train for as long as the faults last. The two sanitized builds stay too, since the address and thread sanitizers exclude each other.

The stages no longer wait for each other. The sanitized builds start with the release build, and clang-tidy with the tests, both at idle priority. The simulation has its own queue at a low priority, so that the tests of etcd, which mostly wait, run beside it. The whole has not been timed on an idle host.

## Intermittent failures

| Test | Cause | Repair |
|---|---|---|
| `test_shards_leave_a_straggler_and_return_when_it_recovers` | [The worker left the job](stragglers.md#a-worker-that-is-ten-times-slower-left-the-job), only on idle cores | It keeps a minimum share |
| `test_straggler_is_named_but_not_moved_with_rebalance_off`, on two loaded cores | [A stop exceeded the failure timeout](stragglers.md#stops-that-were-too-long) | Stops are limited |
| `DatasetFaultTest.AbortedLoadAndPrefetchOfABlockedDatasetDelayNoOtherDataset`, under load | The test released the blocked read before the loader's destructor cancelled it | The read waits for its cancellation |
| A dashboard test's check of the console | The browser logs a message if a script moves the focus before the first paint and the page has an `autofocus` | The attribute was redundant |
| `SystemArchiveTest` | Another partition published the directory between the last piece's rename and its sync | That counts as success |
| `test_a_failed_archive_is_reported_and_retried` | It deleted the archive while a worker was deleting a replaced entry | It renames the directory |
| `EtcdMirrorTest.DiscardsItsCopyAfterARollbackThatReusesRevisions` | A file vanished during the backup's copy, probably the supervisor's temporary one | The backup waits until the members are recorded |
| Two tests that sort jobs | Two learning rates both reached the graph's highest accuracy | One is smaller |
| The promise checker's verdict on a cache rebuild | Both holders of a cache were away for longer than the grace period. They returned just after the next generation had started, and the checker took their new copy for a replica that had survived. | It ignores later copies |
| `EtcdRollbackTest.KeepsTheWriteWithADownAndCUp`, with 12 tests at a time on 4 loaded cores | Its writes took longer than the 30 s after which the paused member is removed | None. It passed in every run of all tests, also on two loaded cores. |

`test_oversubscribed_host_moves_only_a_real_straggler` once timed out under load, which 11 runs with up to 24 busy loops on its two
cores did not reproduce. With ten loops in sessions of their own it took up to 155 s and estimated a speed of 0.09, so both a lack
of CPU time and the first row's cause are possible.
