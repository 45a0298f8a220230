# A coordinator whose name had only an IPv6 address was unreachable

Found by the outside check of 0.2.0 (operations): every connection was refused.

**Cause.** Servers listened at 0.0.0.0 for every name.

**Fix.** They listen at `::` where that accepts IPv4 too, as it does by default. A lookup would not tell the family, because a machine's own name often resolves to 127.0.1.1. With `net.ipv6.bindv6only=1`, names still need an IPv4 address.

**Test.** `test_cluster_trains_with_a_name_that_has_only_an_ipv6_address` fails with 0.2.0.
