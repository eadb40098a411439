# Withdrawn rights after a restore, a renamed publisher, and one server's list of forgotten ones

**Found by** a model tester, as leads from reading. Each was then shown on real servers.

## A restore gave back rights that had been withdrawn

**How it showed.** A publisher's rights were narrowed after the backup, on two servers of three. The restored one started with the third, through which the publisher then wrote outside its rights.

**Cause.** The restore asks the operator to check the rights in its settings, but kept the backup's. Those stand until a majority agree.

**Fix.** A confirmed publisher gets only the rights that both the restored server's settings and the backup allow. A recovery does the same.

**On the way.** The first fix took the settings' rights unless they were only wider. A model tester then exchanged one prefix for another, and a restore on a server that had missed
the edit gave the old one back. `test_a_restore_gives_back_no_rights_that_were_exchanged_for_others` shows that.

**Cost.** Where the two differ, the publisher is held to what they share, which may be nothing, until a majority agree.

**Test.** `test_a_restore_keeps_withdrawn_rights_from_a_server_with_old_settings` failed without the fix in both cases in which the backup was too old to know.

## A batch applies twice if its publisher is renamed (open)

**How it shows.** Batch 1 commits, the publisher's `name` is changed with its credential kept, and it sends batch 1 again. That applies again, over a later write.

**Cause.** Receipts are [kept by the publisher's name](forgotten-publishers-receipts.md), as the server that took the batch has it.

**What was weighed.** Nothing was built. To move the receipts at the committed renaming is not enough, since servers use both names before and after it. The broadcaster would also have to replace each batch's
name or refuse it, and merge the moved receipts with any under the new name. That is a broad change to the rule that applies batches once.

**Mended by [runs](../runs.md),** which belong to a publisher's id. `Runs.BelongToAPublishersIdWhateverItsName` is the test.

## One server's old list forgets a removed publisher (open)

**How it shows.** Only one server has a publisher in `forgotten_publishers`, as after it missed that publisher's return. The publisher is removed, and once that server has broadcast no answer names it again.

**Cause.** The broadcaster's own list erases the name from the roster.

**What was weighed.** Nothing was built. A majority should decide, but heartbeats do not carry the list, so that needs another format of peers' messages.

**Test.** `test_one_servers_old_list_does_not_forget_a_removed_publisher` is the expected failure.
