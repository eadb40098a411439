# A revoked credential wrote through a server that had been away

**Found by** two model testers, on real processes.

**How it showed.** A publisher was removed while one server was paused or cut off. It logged in there, and its writes were
acknowledged when that server came back.

**Cause.** Only the server that took the connection checked a credential, against the roster that it had applied so far.
Rights were not committed at all, so a server that missed a SIGHUP kept the wider ones for good.

**Fix.** A batch carries its credential's fingerprint, and a digest of the rights that it was checked against. The
broadcaster judges it by the roster of the version that it would join (`BatchGate`). The roster holds the rights on which
a majority of servers last agreed. Where the digests differ, the commands are checked again, so a change that has reached
only some servers refuses nothing that both sets of rights allow. Load commands keep too little of their keys for that, and
get a temporary refusal. The roster does not change while a heavy proposal is being planned.

Committing only a digest of the rights would have kept heartbeats small. But a broadcaster whose own settings differ could
then judge nothing, and would refuse a publisher throughout every change.

**Cost.** Heartbeats carry each publisher's name and rights. Wider rights take effect once a majority have them.

**Tests.** `batch_gate_test.cpp`, `ThreeServers.RightsAreThoseOnWhichAMajorityLastAgreed`,
and `tests/end_to_end/test_old_views.py`.

**Measured later,** once each by a model tester on a busy machine: with 200 publishers of 250 prefixes, the rights in
heartbeats took 46 MB/s between idle servers, where 0.3.0 took 0.7, and serial writes were 3.6 times slower.
