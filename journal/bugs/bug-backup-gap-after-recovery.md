# A backup with a gap verified as intact

**Found by.** A model that had not written the code, testing backups.

**How it showed.** After a recovery, an incremental backup lacked two thirds of the records, and its restore never ended.

**Cause.** The recovery had lowered the log start, and the copy only ever continued at its end. `verify` checked only checksums.

**Fix.** The group is copied again. `create` checks the coverage of all offsets before it commits, and `verify` and `restore`
check it down to the blocks. A backup that 0.3.0 left without its first records fails `verify`; it restores what it has, and then
exits with 1.

**Tests.** `TestLoweredLogStartIsCopied`, `TestVerifyChecksTheOffsets`.
