# A successor trusts a destination that no witness hears

**Found by** `test_a_witness_moves_the_air_from_a_server_whose_packets_vanish`, which failed now and then. A model tester
repeated it with a handover, and got 4 and 5 writes acknowledged after the status had named the failure.

**Cause.** Each server asked the witness for itself, twice a second. The successor trusted the destination until its own turn came.

**Fix.** Heartbeats carry what the witnesses say, and a server loses the destination as soon as any of them is told. The
destination counts as failing, which is what moves the air, only 0.8 s later.

**Cost.** Such a handover comes 0.8 s later. Servers of 0.5.0 cannot read the new heartbeats.

**Test.** `test_one_server_that_hears_from_a_deaf_witness_stops_them_all`.
