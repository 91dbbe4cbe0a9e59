# A recreated `__transaction_state` committed a transaction of the forgotten one

**Found by** a model that had not written the code, reading the coordinator. Another reproduced it on nodes in virtual time.

**How it showed.** A recovery of the metadata group forgot `__transaction_state`, while a partition with an open transaction was offline. A new producer with the same transactional ID committed a transaction.
When the partition returned, it wrote a commit marker for the old one, which nobody had committed.

**Cause.** A serial is the coordinator's term and a counter. The new topic's groups started at term 1 again, so their serials repeated the old ones, and the runs of commits hold only serials.

**Fix.** The forgotten topic counts as a deleted predecessor. If the topic is created after a recovery, its groups start in that recovery's generation, which is above every term that the participants knew.
The catalog derives it from the group IDs, so no format changes. Storing a producer ID with each run would also have worked, but enlarges every record of the coordinator.

**Cost.** Such groups count as recovered, so they backfill only from voters. A topic that an earlier build has recreated keeps its terms.

**Test.** `TestRecreatedCoordinatorCommitsNoTransactionOfTheForgottenOne`
