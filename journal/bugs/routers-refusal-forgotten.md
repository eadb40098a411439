# A router's refusal is forgotten when its errors are shared

**Found by** a model tester. A router lost its route to two destinations that gave no answers, and 138 of 138 and 139 of 139
acknowledged writes never arrived. With one destination and three servers on one address it was 86 of 86 and 140 of 140.

**Cause.** Linux has one allowance of errors for each sender, and every refused packet uses it up. Only the destination and the server
that drew an error rested, so the others' packets kept a second error from ever coming.

**Fix.** At the first error all unwatched destinations rest, and any silent relay. A later error renews the failure of those whose turn came after it.
Heartbeats tell of a rest, and servers with the same `host` join it. Servers that share an address only through translation still do not.

**Cost.** A sound unwatched destination loses 2.5 s of air when another first becomes unreachable.

**Tests.** `test_a_routers_refusal_stands_with_shared_errors`.
