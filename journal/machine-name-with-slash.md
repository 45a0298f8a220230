# A machine with a slash in its name could not be drained or removed

Found by the outside check of 0.2.0 (operations): "no route has this path".

**Cause.** The gateway joined decoded path segments, and the router split them again.

**Fix.** The router decodes each segment after the split. A worker also refuses at its start the names that no request can carry: `.`, `..` and those that are not UTF-8.

**Tests.** `test_worker_names.py` fails with 0.2.0.
