# One slow link stops the feed (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** Under a load of 3 Mbit/s, what etcd's leader sent was slowed to 1 Mbit/s. All three members stopped within 40 s, and had
not gone on when either of two runs ended. A joiner on such a link also kept a restarted server out, and no write was acknowledged in 62 s,
nor in 200 s.

**Cause.** By reading, a leader gives way for a slow disk but not for a slow link, and the others must then copy its log through that link.
A learner is never evicted while its supervisor answers.

**Fix.** None has been tried.

**Test.** There is none yet.
