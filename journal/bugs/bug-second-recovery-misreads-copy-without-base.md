# A second recovery misreads a copy whose base is damaged

**Found by:** a model that had not written the code, testing the fix in [bug-salvage-reports-uncommitted-tail-as-committed.md](bug-salvage-reports-uncommitted-tail-as-committed.md), which made it worse.

**Symptom:** In a group that had been recovered before, a copy with a damaged base filled no gap, as in 0.3.0. If it had also voted in a later term,
`group recover` now restarted from it, and dropped seven acknowledged records of a longer, intact survivor.

**Cause:** Without its base, a copy has no term starts, so it counted as older than the earlier recovery. Its committed records then seemed to have replaced the other copy's tail.

**Fix:** The terms of the salvaged entries show the generation, unless the source has another term at that index, as after an independent recovery.
A tail counts as replaced only by a copy that has a lower last term and reaches the tail's commit offset.

**Cost:** None.

**Tests:** `TestSecondRecoveryPrefersAnIntactCopyToAShorterOneWithoutABase`, `TestSecondRecoveryFillsAGapFromACopyWithoutABase`.
