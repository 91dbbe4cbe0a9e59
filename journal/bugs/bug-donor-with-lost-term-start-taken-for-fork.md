# A donor that lost a term start is taken for a fork

**Found by:** a model that had not written the code, testing the fix in [bug-salvage-takes-lost-term-start-for-fork.md](bug-salvage-takes-lost-term-start-for-fork.md).

**Symptom:** With two damaged WALs and a lost disk, `group recover` gave up a record that the second survivor held. Release 0.3.0 does the same.

**Cause:** Only the source's history was completed before a comparison. The donor's looked forked from the term start that its own salvage had skipped.

**Fix:** The donor's history takes the skipped starts from the source's, if that has the start of the term after the skipped entries.

**Cost:** None. Without that start, the comparison is as before.

**Test:** `TestDonorThatLostATermStartIsNoFork`.
