# A periodic backup deleted the only copy of lost records

**Found by.** A model that had not written the code, testing backups.

**How it showed.** A recovery of the metadata group forgot a topic, and the next run removed it from the backup.

**Cause.** A missing topic counted as deleted. The end of a log that a recovery had lost was dropped in the same way.

**Fix.** The catalog tells deleted group IDs from skipped ones, and a leader tells whether it continues the backed-up log.
Otherwise `create` fails and leaves the backup whole, unless `--discard-lost-records` is given.

**Cost.** After a recovery that lost backed-up records, backups into that directory fail until an operator decides.

**Tests.** `TestCreateKeepsRecordsThatTheClusterHasLost`.

Not detected: a range inside the log that a recovery gave up. The backup keeps those records only until the group is next copied
whole.
