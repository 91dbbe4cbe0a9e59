# A group without any copy could not be recovered

**Found by.** A model that had not written the code, testing membership changes.

**How it showed.** After the only replica was lost, or after a group was created on incarnations that no longer existed, it stayed
leaderless. That blocked `/readyz` and decommissions, and `__consumer_offsets` cannot be deleted.

**Cause.** A recovery needed a source.

**Fix.** The group restarts empty, under the same rules for silent nodes. A read error, or a voter that does not know the group
yet, still refuses.

**Cost.** Offsets start again at 0.

**Tests.** `TestGroupWithoutACopyRestartsEmpty`, `TestGroupWithoutACopyIsRecovered`.
