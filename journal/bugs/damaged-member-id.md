# A damaged member's id was cast from a real number

**Found by** UndefinedBehaviorSanitizer, in `Damage.AStoppedMemberIsWholeOrKnownToBeDamagedWhicheverBitFlips`. etcd chooses ids at random, so only some runs met it.

**Cause.** etcd's database holds each member as JSON, with no checksum. One flipped bit can take an id of twenty digits past 64 bits. The parser
then gives a `double`, and casting that to an integer is undefined.

**Now** an id that is not a whole number of 64 bits makes the record damaged.

**Test.** `StoredMemberIds.MustBeWholeNumbersOf64Bits`.
