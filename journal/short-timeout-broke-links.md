# With a failure timeout of 0.5 s, a computing peer counted as unreachable

The outside check of 0.2.0 (liveness) saw four restarts without a fault.

**Cause.** The first probe followed a fixed second of silence, but a link was reported after one failure timeout.

**Fix.** The probe interval is at most a quarter of the timeout, and the mesh's other intervals follow it.

**Test.** `MeshProbeTest.AShortFailureTimeoutShortensTheProbeInterval`.
