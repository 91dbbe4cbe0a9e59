# Uncommitted entries of many groups exceeded the memory limit

**Found by** a model that had not written the code, following the open lead of [bug-elections-under-load.md](bug-elections-under-load.md) in the simulator.

**How it showed.** Nodes with 16 MiB and links of 400 kB/s got batches of 100 kB for 240 groups. Each node held about 10 MB of uncommitted entries after 10 s, and later more entries than its whole limit.

**Cause.** A group without uncommitted entries was exempt from `Limits.UncommittedBytes`, so that stalled groups block no other. An overdue group also leaves the admission window. While commits are slow, each group could so add one batch of any size.

**Fix.** Only an append of at most the limit divided by the led groups is always exempt. A larger one waits once the node has 1.5 to 2 times the limit, and later if its group has waited longer.
A leader so holds at most three times the limit and one batch.

**Failed attempts.** With one threshold for all, the groups that committed took the room again, and dozens got nothing in a minute. The first version also moved leaders for `appends failing`, because a waiting group looked like a fault of its replica.

Groups without a working majority then kept all of that room, and healthy groups took no large batch while the fault lasted. A model that had not written the code found that with a stopped node and a hung disk.
Such groups now stop at the limit itself (`TestGroupsWithoutAWorkingMajorityLeaveRoomForTheLargeBatchesOfOthers`).

**Cost.** While slow groups hold about a tenth of the memory limit, large batches of healthy groups take turns with theirs.

**What remains.** A follower holds the uncommitted entries of several leaders, whose sum has no bound of its own. The verdict of a stuck flush did not appear in any of these runs.

**Test.** `TestLargeBatchesOfManyGroupsOnSlowLinksStayWithinTheMemoryLimit`.
