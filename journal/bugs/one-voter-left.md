# `replace` beside a rejoin left one voter

**Found by** a model tester, on 0.5.0.

**How it showed.** One server hung, and another rejoined while `kestrel replace` ran. The third was left as the only voter, and acknowledged 20 writes.
After the loss of its disk the feed went on without them, and said that it was healthy.

**Cause.** Five callers removed members, each with its own check or none. The command judged by a list that was 2 s old.

**Fix.** `MemberRemoval` is the only way. It runs at etcd's leader under one lock, counts the voters after a fresh write, and always leaves two.
A supervisor that is paused between the count and the call could still remove one too many, so [acknowledgements count servers](acknowledged-by-too-few.md) as well.

**Cost.** `replace` must reach etcd's leader.

**Test.** `MemberRemoval.NeverLeavesOneVoter`.
