# A slow download never finished

**Found by** an independent test of clients. At 120 KB/s, a worker had received 48 MB of a file of 10.5 MB after 401 s.

**Cause.** Each request of 2 MiB had a total timeout of 60 s, and a retry started again.

**Fix.** A request fails after 60 s without data, or after a day.

**Test.** `OnlyARequestWithoutProgressTimesOut` in tests/dataset/http_source_test.cc.
