# A restarted replica never finishes a compaction under the delete policy

**Open.** Found by a model that had not written the code, testing the core under faults. 0.3.0 has the bug.

**Symptom.** A replica was down during a compaction and the following change to the delete policy. As the leader, it later served all 20 values
of a key; after the next leader change, reads returned only the last. To a reader, the previous settings deleted records after the change had
succeeded. Only replaced values below the committed compaction point differ, but they do so until retention removes them.

**Cause.** Only process memory records that passes outlast the compact policy (`outlastsCompactPolicy` in `node/compactor/settings.go`). After
a restart, a replica cannot tell a compaction that its peers have finished from a cancelled one, and keeps the records.

**Failed attempt.** An [earlier fix](bug-compaction-by-previous-settings.md) finished every such pass after a restart, and so lost records
that a cancellation had saved.

**Not tried.** The stored settings could name the point that every replica must still reach. That changes a stored format, and a restarted
leader would have to wait for that point before it confirms the change. It would only shorten the difference, unless a replica also refused
reads below the point until its pass had ended.

**Test.** `TestReplicaThatWasDownFinishesACompactionUnderTheDeletePolicy`, an expected failure.
