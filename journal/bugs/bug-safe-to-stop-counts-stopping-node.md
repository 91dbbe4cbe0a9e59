# `safe-to-stop` counted a voter that was shutting down

**Found by:** a model that had not written the code, testing the operator's tools. Release 0.3.0 shows it too.

**Symptom:** Node 1 of 3 got SIGTERM and took 7 s to hand over its clients. Meanwhile `node safe-to-stop 2` exited with 0, and appends failed once both had stopped.

**Cause:** Every voter that answered and was in step counted toward the remaining majority.

**Fix:** A voter that reports that it is stopping does not count. The check uses the readiness reason that 0.3.0 also sends, so an upgraded node answers correctly during an upgrade.

**Cost and limits:** None. The answer still describes one moment: it cannot know of a signal that is sent later.

**Test:** `TestSafeToStopNeedsVotersThatCanCommit`.
