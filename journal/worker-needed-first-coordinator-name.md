# No worker started while the first coordinator's name did not resolve

Found by the outside check of 0.2.0 (services).

**Cause.** A worker chose its own address by the route to the first coordinator alone.

**Fix.** It takes the first coordinator to which there is a route.

**Test.** `test_worker_starts_without_the_first_coordinators_name` fails with 0.2.0.
