# A server with a revoked certificate kept its vote, and took the air

**Found by** a model tester, on real processes. It came with [the revocation by a move to the same address](unchanged-list-noted-no-certificate.md).

**Promise.** A server that is moved ends with status 3, and the servers refuse its certificate (docs/operations.md).

**How it showed.** A standby was paused or cut off, moved to its own address, and came back with its old bundle. It still voted. At the next restart of the broadcaster it
took the air, and the others, who refused its calls, took no writes. No write was lost.

**Cause.** A server knew that it had been moved only by the list, which such a move leaves as it is. Its etcd member ran on, since the others still called it.
The revocation kept it only from joining again.

**Fix.** A server whose log or disk shows that its own certificate is revoked is displaced, like one that the list has dropped. It says why and ends with status 3, also at each later start.
A member that can write reads those notes every second. One that cannot write cannot take the air, and is not let in again. The only server of a feed goes on, since nobody refuses it.

**Cost.** The feed has one voter fewer until the new bundle is started, as after any move. A server that has lost its vote before it comes back only says that its certificate is revoked, and waits.

**Test.** `test_a_server_that_hung_through_its_move_to_the_same_address_leaves` fails without the fix.
