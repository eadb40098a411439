# Publishing resumes late behind the only witness (partly open)

**Found by** a model tester of long fades.

**Cause.** Publishing waits until the witness reads, and the broadcaster replays for it from where its gap began. It knew that place only if it could ask the witness itself.
It also replays nothing from over 10 s before the monitors stopped hearing, since every other terminal would wait behind that. An older gap is left to the pages.

**Fix,** for the first cause. Heartbeats carry the witnesses' gaps. No fix was tried for the second.

**Tests.** `DeafWitness.GetsAReplayThoughTheBroadcasterCannotAskIt`. `DeafWitness.SoDoesOneThatHadMissedHundredsOfVersions` is a strict expected failure.
