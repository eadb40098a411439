# Publishers could not connect by IPv4 to a name that also has an IPv6 address

**Found by** a model tester, with `--hosts localhost`.

**How it showed.** The RESP port was on `::1` alone and the other ports on 127.0.0.1, while the status was healthy.

**Cause.** The RESP server took the resolver's first answer, and the resolver sorts IPv6 first.

**Fix.** It resolves its name with the function that the other listeners use, which prefers IPv4.

**Cost.** A publisher that reached such a server by its IPv6 address must use the name, or the IPv4 address.

**Test.** `tests/end_to_end/test_host_names.py`, `test_a_name_with_both_kinds_of_address_takes_publishers_by_ipv4`.
