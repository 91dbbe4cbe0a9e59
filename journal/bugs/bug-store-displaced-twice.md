# A store that is displaced twice loses its later records

**Found by** a model that had not written the code, which saw `could not move the segments of a displaced replica` during repeated recoveries.
Its log was not kept. The sequence below was derived from the code, and reproduced in virtual time.

**Symptom.** A quarantined copy was saved in `displaced/`, became the source of a second recovery, took appends, and was replaced by a third.
If it was a current replica then, its move failed with `file exists` at every start, and `group print-displaced` omitted the later records.
If it was quarantined again, those records were deleted without a message.

**Cause.** A displaced directory has its store's name, and a recovered replica keeps the name of its source. An existing `segments` directory
was taken for proof that the store had been saved.

**Fix.** Before a recovery adopts a quarantined store, it renames the store's displaced directory to `NAME.1`, or the next free number.
A move also replaces an empty `segments` directory, which completes the moves that are stuck behind one.

**Limit.** If a stuck move finds segment files at its destination, the store stays in the incarnation's directory for as long as that displaced directory exists.

**Tests.** `TestStoreThatIsDisplacedTwiceKeepsTheRecordsOfBothTimes`, `TestDisplacedStoreReplacesAnEmptySegmentsDirectory`.
