# A restored copy led a partition whose longest log had just been deleted

**Found by.** Simulator seed 700126 on 7a1c8c25, the only failure among 1,500 seeds.

**How it showed.** Two leaders committed different entries at index 18 of one group. Both entries were without records.

**Cause.** Node 5 led the group, committed the entry with node 2, and was then restored from a copy of 16 ms before. No witness had that write, so only its vote floor protected it.
The topic's deletion committed, and node 2 removed its replica. Its answer to the copy's poll then named no log, which counts as an empty one.
Nodes 5 and 3 had not learned of the deletion, and elected node 5. A replay that logged each removal of a replica showed this order.

**What a client could see.** If the lost entry is an append, a read can lack that acknowledged record or find a later one at its offset. This lasts until either node learns of the deletion.
It affects only that topic, and precedes the deletion's success, which waits until no majority is left. An undoable deletion removes no replica before its purge. This paragraph follows from the code; no run has shown a wrong read.

**Fix.** A node answers a poll for a deleted group with the replica ID 0 and an empty membership, and a copy counts that as no answer. It waits until it learns of the deletion itself.
That needs no new message or cluster version: earlier releases skip the state as that of a removed replica.

**Rejected.** Waiting for every voter that answers without a replica. One that has lost its replica for good would keep the copy from voting for ever.

**Test.** `TestRestoredCopyKeepsTheLogOfATopicThatIsBeingDeleted` replays the seed, because the deletion must reach exactly one of three connected voters. It still fails with the new answer alone, without the copy's check.
A later change of timing can move the window away from that seed, and the test would then pass without showing anything.
