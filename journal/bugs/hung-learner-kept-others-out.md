# A server that hung as a learner kept every other out

**Found by** a model tester, who froze one disk of five while its server joined. No restarted server came back, and the
third restart stopped the feed.

**Cause.** etcd takes one learner at a time, and another's is removed only if its supervisor is silent. This one's loop was
blocked on the disk while its endpoint went on answering.

**Fix.** A supervisor whose joining has not moved for 20 s stops answering questions about its state. It is then a silent
server, which the rule and its model already cover. Removing any slow learner would have let two take turns for ever.

**Cost.** None while disks work. The others get in after about 25 s, or 90 s more if only etcd is blocked.

**Test.** `test_a_server_rejoins_past_one_that_hangs_as_a_learner`.
