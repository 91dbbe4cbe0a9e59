# `produce` gave up while only some groups were unavailable

**Found by:** a model that had not written the code, testing [the fix for slow links](bug-cli-requests-exceed-slow-link.md), which caused it. No release has it.

**Symptom:** With two of five nodes down for 40 s, or paused, `produce` from a pipe exited with 1 after `--timeout`. Release 0.3.0 finished.

**Cause:** Records of the unavailable groups filled the transfer window, which all groups share. Nothing was sent to the others, so no
acknowledgement counted as progress.

**Rejected:** A window per group would put 512 KiB per group on a slow link, and one full window would still block the input.

**Failed attempt:** The same fix with 10 s made a load fail at 300 kbit/s, where a window takes 14 s.

**Fix:** After 20 s at a full window without an answer, the pending records stop counting against it.

**Cost and limits:** The healthy groups pause for 20 s per 512 KiB for the unavailable ones. A `--timeout` of 20 s or less still ends such a run.

**Test:** `TestStalledRecordsLeaveTheTransferWindow`.
