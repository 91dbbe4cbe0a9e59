# An idle node discarded a Produce request that it had not delayed

**Found by:** a model that had not written the code, testing [the fix for abandoned requests](bug-abandoned-produce-requests.md). No release has it.

**Symptom:** A connection was backlogged once, idled beyond its timeout, sent a request and half-closed. The request was neither answered nor stored.

**Cause:** The delay was counted from the start of the first server wait, so it included the client's own pauses.

**Fix:** The delay is the sum of the server waits. A wait for the backlog counts only if a request has arrived by its end.

**Cost:** One `recv` after such a wait.

**Test:** `TestClientPauseDoesNotCountAsServerDelay`.
