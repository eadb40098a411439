# Seats' keys take longer than the manual says

**Found by** a model tester, in 0.5.0.

**How it showed.** Among 300,000 seats, a grant to 1,200 had not reached half of the terminals after 120 s if a second followed it. Grants
among 240 sets of channels took up to 35 s, four cut-offs in a row up to 46 s, and a cut-off beside a channel capped at 400 kbit/s 96 s.

**Cause.** The recent grants drop a whole earlier change that no longer fits, and carry the secrets of every set. Coming keys divide the air
that is owed. The slowest carrier's rate is applied to all.

**Fix.** A grant stays among the recent ones until the next key, and they get more air meanwhile. A key is owed air by the true size of its carousel,
and each carrier sends keys at its own rate. A cut-off still waits for the slowest carrier, whose seats need the key too.

**Test.** `Seats.OfOneGrantAreNotPushedOutByTheNext`, `Seats.ThatAreCutOffInARowAfterThousandsEachGoWithinThirty` and `Seats.OfAFastCarrierDoNotWaitForASlowOne`.
