# `produce` gave up while only some groups were unavailable

**Found by:** a model that had not written the code, testing [the first fix for slow links](bug-cli-requests-exceed-slow-link.md), which caused it. No release has it.

**Symptom:** With two of five nodes down for 40 s, or paused, `produce` from a pipe exited with 1 after `--timeout`. Release 0.3.0 finished.

**Cause:** Records of the unavailable groups filled a window of unacknowledged bytes, which all groups shared. Nothing was sent to the others, so no
acknowledgement counted as progress.

**Rejected:** A window per group would put 512 KiB per group on a slow link, and one full window would still block the input.
Opening the window during a stall would bring back the requests that a slow link cannot carry.

**Failed attempt:** After 20 s at a full window, the pending records stopped counting. A model that had not written that fix showed that
input sorted by key, or a `--timeout` of 20 s or less, still ended the run. With 10 s, a load failed at 300 kbit/s.

**Fix:** The window is removed. Idle timeouts handle slow links instead.

**Limit:** As in 0.3.0, the input blocks once 64 MiB or 100,000 records are unacknowledged.

**Test:** `TestUnavailableGroupDoesNotBlockProduceToOthers`.
