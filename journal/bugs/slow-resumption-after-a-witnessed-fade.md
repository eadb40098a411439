# Publishing resumes 20 s late after a witnessed fade

**Found by** a model tester, before release. After a fade of 25 s or more beyond the only relay, publishing resumed in 19 to 22 s.
0.5.0 took 0.6 to 2 s.

**Cause.** The monitors got no air until the witness read. The witness waited for a replay, and that waited until the monitors heard.

**Fix.** The broadcaster replays a refused channel once a witness reports a gap on it, and again at doubling intervals. Only the witness's reading
clears the doubt. In two runs, publishing resumed after 1.5 and 1.6 s.

A first try replayed from the monitors' last version, and still took 20.9 s: they had gone on hearing until the fade was noticed.
So the replay starts at the witness's version, if that is within ten seconds' worth of report intervals before theirs.

**Limit.** A witness that is further behind, or that the broadcaster itself cannot ask, still waits for repair or the pages.

**Tests.** `LoneFailoverCore.ReplaysForAWitnessThatHasASignalAgain` and `ThreeWitnesses.TellOfASignalThatHasReturned`.
