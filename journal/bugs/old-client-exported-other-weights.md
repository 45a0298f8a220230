# A client of 0.4.0 exported other weights than the job's result

**Found** by an independent test of upgrades. A job ended in its speculative period, and a client that had not been upgraded exported it with status 0. Its weights gave other classes than `predictions.npy` for 1,123 of 80,000 nodes.

**Cause.** That client takes every result model that it does not know for the last model, and no request named the client's release.

**Fix.** The user agent now has the version. The coordinator that first receives the request refuses a download lease to the earlier agent. Refusing only the affected jobs was rejected: the leader does not read the model piece, which alone names the result.

**Cost.** A client of 0.4.0 or earlier exports no job of an upgraded cluster; the upgrade steps already include clients. An earlier binary that reads such a checkpoint from a directory cannot be stopped.

**Test.** `test_a_client_of_0_4_0_gets_no_lease`. Every other export shows that the present client gets one.
