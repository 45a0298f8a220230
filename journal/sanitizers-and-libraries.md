# Sanitizers, and what the libraries really do

## oneTBB under ThreadSanitizer

Debian's oneTBB is not instrumented. The first run printed thousands of races, and every report file named oneTBB.

| Option | Result |
|---|---|
| Suppress frames of oneTBB | Not tried: every task has such a frame, so races between tasks would be hidden too. |
| One thread per pool | Not tried, for the same reason. |
| Plain threads per loop, only in that build | Chosen. No report remained in the C++ tests. |

With real processes one report remained: the last release of an exception that the control thread passes to a request's thread. Its reference count is inside libstdc++, so it is suppressed.

## One libcurl handle per request

`HttpClient` kept its easy handles and called `curl_easy_reset`. In libcurl 7.88 that call leaves two things behind.

- **The last errno.** The manual says so. Some failures to connect set none, so an earlier `ECONNREFUSED` could make a live coordinator count as exited. The first fix replaced the handle only after a refusal.
- **A handle that rejects `CURLOPT_BUFFERSIZE`** after a failure to set up a connection. Reading the code did not find this. Under ThreadSanitizer, at a load average near 200, several etcd tests timed out with "libcurl accepts the option" as their last error: the client failed every later request. A request for an `ftp://` URL reproduces it at once. Which failure triggered it in those tests is unknown.

Now each request has a new handle. Connections belong to the multi handle and are still reused: `ss` showed no closed connection to etcd on an idle cluster.

## The fixtures of stored formats

A job records its dataset's location, and etcd its peer URL. A fixed path and port would make parallel test runs collide. So the saved job reads a constant URL through a proxy that the test starts, and a sole coordinator accepts its member at any address.

The first test compared the resumed job with a new run from step 0. Across instruction sets their losses differed by 0.3% after 600 steps, mostly before the resumption. The archive now records the 30 losses that follow its checkpoint. In three archives, AVX2 and portable code matched those of AVX-512 within 8e-6, and the test allows 1e-4.
