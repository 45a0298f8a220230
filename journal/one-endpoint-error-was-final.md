# One bad certificate stopped the coordinators or a client

The outside check of 0.2.0 (services) let the certificate of one of three external etcd members expire. All coordinators stayed on that member.

**Cause.** The error left the loop before the next URL was chosen. So did a 404 from a member without the JSON gateway and, in the API's client, a bad certificate or a proxy's 502 or 504.

**Fix.** All of them move on to the next URL. The API's client still fails at once if it trusts no coordinator.

**Test.** `EtcdIntegrityTest.ClientPassesOverAnUntrustedMemberAndOneWithoutTheGateway` and the tests `test_client_passes_over_*` failed without it.
