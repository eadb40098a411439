# A snapshot refused a field, and then took a version that had it

**Found by** a model tester, in 4 of 4 runs. A function of `with_snapshot` caught the refusal of its first read, and a field was added before its second.
It returned a result that no version had.

**Cause.** A pin that takes its version with its first answer has none when a read is refused, and nothing dated the refusal.
A pin by a time still to come had the same fault. [`transact` had it too](transact-caught-refusal.md).

**Fix.** The core notes the schema of a pin's first refusal, and aborts the pin if its version has a later one. To take the version at the refusal would not do
for a pin by time, and would make the next read depend on old values.

**Cost.** Such a pin also aborts if the schema changed in another way.

**Test.** `RefusedSnapshot.AbortsRatherThanTakeAVersionThatHasTheMissingField`.
