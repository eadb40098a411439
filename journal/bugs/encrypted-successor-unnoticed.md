# Old servers do not notice an encrypted successor

**Found by** a model tester. Servers of one channel acknowledged 10 of 10 writes beside a successor of two. On a slow carrier, 3 of 15 starts
acknowledged 23, 22 and 1 writes before giving way. The terminal showed none.

**Cause.** Only a seal of keys names an encrypted sender. A feed of one channel did not join the group of shared keys, and unreadable
packets did not prolong a server's first listening.

**Fix.** Monitors always join that group. A starting server listens for as long as unreadable air comes with no seal.

**Cost.** A start may wait for one seal, and each server has two more sockets.

**Tests.** `test_servers_of_one_channel_give_way_to_a_successor_of_two` and `EncryptedAir.KeepsAStartingServerListeningUntilASealSaysWhoseItIs`.
