# Sanitizers, and what the libraries really do

## oneTBB under ThreadSanitizer

Debian's oneTBB is not instrumented. The first run printed thousands of races, and every report file named oneTBB.

| Option | Result |
|---|---|
| Suppress frames of oneTBB | Not tried: every task has such a frame, so races between tasks would be hidden too. |
| One thread per pool | Not tried, for the same reason. |
| Plain threads per loop, only in that build | Chosen. No report remained in the C++ tests. |

With real processes one report remained: the last release of an exception that the control thread passes to a request's thread. Its reference count is inside libstdc++, so it is suppressed.

## What fails under a sanitizer, and why

- **End-to-end tests under ThreadSanitizer:** 138 of 148 passed, with no report. The other ten all timed out. They train a
  wider model or a larger graph, and the instrumented kernels are about a hundred times slower on a busy host: the 3,000
  steps of `test_train.py` took 1,020 s. The two failures that an earlier run left undiagnosed were not named, and are
  presumably among these. One of the ten then hung for good: after pytest's timeout nobody read its terminal, and it waited
  for a `train` that was blocked on that terminal. It now kills the process.
- **The simulation under AddressSanitizer** had never finished only for lack of processor time: a seed takes 4.6 s instead
  of 0.6 s. 90 seeds passed. Under ThreadSanitizer it would show nothing, since it has one thread.
- **Nothing else.** With AddressSanitizer and UndefinedBehaviorSanitizer, all 571 C++ module tests and 116 end-to-end tests
  passed. With ThreadSanitizer, so did the 406 C++ tests of the modules other than kernels, dataset, model and cli.

### At commit 400462c

No sanitizer reported an error in the product. The host's load average was 80 to 900.

| | AddressSanitizer and UndefinedBehaviorSanitizer | ThreadSanitizer |
|---|---|---|
| C++ tests | All 610 passed | All 610 passed |
| Simulation | 60 seeds and the checkers' tests passed | Not applicable |
| End-to-end tests, of 413 without `test_packaging.py` | 374 passed, 9 skipped, 4 failed, 26 not run | 45 passed, 4 failed, the others not run |

- Two tests of `prepare` set `RLIMIT_DATA`, under which the sanitizer's runtime cannot start.
- The other six failures are straggler tests, which slow a worker of a wide model ten times. Five reached pytest's limit
  of 600 s; under ThreadSanitizer one such job ran 2 steps in 9 minutes. In the sixth, the slowed worker was silent for the
  failure timeout of 3 s and was replaced as lost. The slowdown itself stopped a worker for nine times as long as its own thread
  overslept, which [reproduces the loss](stragglers.md#stops-that-were-too-long). All of `test_rebalance.py` passes on the release build.

## One libcurl handle per request

`HttpClient` kept its easy handles and called `curl_easy_reset`. In libcurl 7.88 that call leaves two things behind.

- **The last errno.** The manual says so. Some failures to connect set none, so an earlier `ECONNREFUSED` could make a live coordinator count as exited. The first fix replaced the handle only after a refusal.
- **A handle that rejects `CURLOPT_BUFFERSIZE`** after a failure to set up a connection. Reading the code did not find this. Under ThreadSanitizer, at a load average near 200, several etcd tests timed out with "libcurl accepts the option" as their last error: the client failed every later request. A request for an `ftp://` URL reproduces it at once. Which failure triggered it in those tests is unknown.

Now each request has a new handle. Connections belong to the multi handle and are still reused: `ss` showed no closed connection to etcd on an idle cluster.

## SIGTERM inside METIS

For the length of each call, METIS installs a handler of SIGTERM that `longjmp`s to a thread-local buffer. A test that stops the process inside METIS and then sends the signal made `prepare` end with SIGSEGV, and `plan` report a METIS failure.

| Option | Result |
|---|---|
| Restore our handler after the call | The first version. It does nothing for a signal during the call. |
| Block the signal on the calling thread | Not enough: the kernel then picks another thread, whose buffer is not set. |
| Interpose `gk_sigtrap` | Not tried: that function also sets the index of the buffer, which METIS then writes. |
| Run METIS in a child process | Not tried: the shard order takes thousands of calls. |
| Block it in every thread and receive it with `sigwait` | Chosen, as the coordinator already did. Children must reset the mask. |

## Reading the code against each library's contract

| Library | Checked | Mismatch |
|---|---|---|
| libcurl | Option types and lifetimes, redirects, `NOSIGNAL` and SIGPIPE, empty bodies, the multi interface | `curl_multi_remove_handle` waits for the resolver's thread, so with a silent name server a request with a timeout of 200 ms lasted as long as the lookup. Coordinators address each other by name. `CURLOPT_QUICK_EXIT` detaches the thread. |
| METIS | Symmetric adjacency after sampling, positive weights, 32-bit sums, one part, its use of `rand` | The signal handler above |
| NumPy format | Versions 1 to 3, byte order, Fortran order, Python 2's `L`, header padding | None. Bytes after the array, which NumPy ignores, are refused on purpose. |
| safetensors | Header length and padding, `__metadata__`, offsets without holes or overlap | The reader accepts a repeated key and takes the last. It is left: the offsets must still cover the data exactly. |
| etcd | 128 operations and distinct keys per transaction, request and response sizes, paging at one revision, compaction, an expired lease's reply | None |

## The fixtures of stored formats

A job records its dataset's location, and etcd its peer URL. A fixed path and port would make parallel test runs collide. So the saved job reads a constant URL through a proxy that the test starts, and a sole coordinator accepts its member at any address.

The first test compared the resumed job with a new run from step 0. Across instruction sets their losses differed by 0.3% after 600 steps, mostly before the resumption. The archive now records the 30 losses that follow its checkpoint. In three archives, AVX2 and portable code matched those of AVX-512 within 8e-6, and the test allows 1e-4.

## What the sanitizers do not cover

- The kernels are built without UndefinedBehaviorSanitizer and the use-after-scope check, which take too long to compile.
- ThreadSanitizer slows the kernels a hundredfold. The timeout factor lengthens the tests' waits, and no timeout of the cluster.
- ThreadSanitizer cannot follow oneTBB, so `ThreadPool` uses ordinary threads there, nor the simulation's fibers.
- Tests that limit the process's memory cannot map the shadow memory.
