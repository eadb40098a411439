# A key is used before anybody has heard it

**Found by** a model tester. With the keys' group dropped, 10 of 10 writes were acknowledged while a paying terminal said `awaiting_key`.
With no fault, and 240 sets of channels on 1 Mbit/s, an acknowledged write took up to 28 and 50 s to show.

**Cause.** A key's notice was an estimate that left out the packages' wraps, and it ran on heard reports alone.

**Fix.** Monitors count a coming key's wraps on each carrier. Until one has heard them all twice, each entry says that the key is held.
Earlier entries never say so, and keep their arithmetic. A channel that has had no seal of keys for 15 s counts as unheard.

**Cost.** A cut-off takes longer where its key has many wraps or many are lost, and the seat reads on meanwhile.

**Tests.** `test_a_key_is_not_used_until_all_of_it_has_been_heard`, `test_channels_whose_keys_are_not_heard_are_refused` and `EncryptedAir`.
