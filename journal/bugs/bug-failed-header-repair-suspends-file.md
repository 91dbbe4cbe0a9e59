# A failed header repair turned a readable segment into a gap

**Found by:** the simulator, with failing syncs after a power loss.

**Symptom:** A node stopped serving an intact range, and fetched it from a peer.

**Cause:** The scrubber rewrites an invalid header slot. It counted the errors of that write and its sync as read errors, and suspended the file after eight.

**Fix:** It logs such an error, verifies the data and moves on. The next pass repeats the repair.

**Cost:** A slot that can never be written is logged in every pass, and its file is not replaced.

**Test:** `TestFailedHeaderRepairSuspendsNoReadableFile`.
