# A recovered panic left the node running without its loop

**Found by.** A model that had not written the code, with a patched build that panics in a task.

**How it showed.** The node served nothing, did not exit, and answered `/healthz` with 200.

**Cause.** A goroutine that posts a task to an idle loop runs one batch itself. net/http recovers the panics of its handlers, so the loop stayed marked as running for good.

**Fix.** That batch repeats a panic on a new goroutine, with the first stack in the message, and never returns to its caller. It covers every caller that recovers, not only net/http.

**Rejected.** A wrapper around the HTTP handlers that exits on any panic. A defect in one handler, which has touched no state of the loop, would then stop the node.

**Cost.** One deferred call per batch that starts on an idle loop.

**Test.** `TestPanicOnTheLoopEndsTheProcessWhoeverPostedTheTask`.
