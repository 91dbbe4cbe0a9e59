# A restarted peer accepted a duplicate node ID

**Found by:** a model that had not written the code, testing the [first fix](bug-duplicate-node-id.md).

**Symptom:** When a rack restarted, its first node let the duplicate replace its second one.

**Cause:** Only the peers remembered the refusal, in memory.

**Fix:** The refused process remembers it too, and accepts no connection until it restarts. It does not exit, because a
service manager would start it again.

**Cost and limits:** If the duplicate itself restarts while the member is down, that is a replacement of its disk.

**Test:** `TestDuplicateIsRefusedByANodeThatNeverSawBothProcesses`.
