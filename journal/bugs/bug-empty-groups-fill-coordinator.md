# Empty consumer groups fill a coordinator

**Found by:** a model that had not written the code, testing consumer groups.

**Symptom:** After 33,000 consumers had each joined and left a new group, consumers of an existing group exited with
`GROUP_MAX_SIZE_REACHED`.

**Cause:** A group without members or offsets was kept for 7 days, and counted against its shard's 64 MiB.

**Fix:** Such a group is deleted after a minute, or after a second while the shard is a quarter full. A sweep starts at
most 1,024 deletions per tick. Groups with offsets or members have a reserve of 4 MiB in a full shard, and get a
retriable error beyond it.

**Cost:** A group that never committed disappears from listings within two minutes of its last member.

**Test:** `TestGroupWithoutMembersOrOffsetsIsDeleted`, `TestFullShardAdmitsMembersOfExistingGroups`.
