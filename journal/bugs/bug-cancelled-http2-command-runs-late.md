# A cancelled HTTP/2 command runs after a later one

**Found by:** a model that had not written the code, testing delayed commands.

**Symptom:** A node was paused for 0.35 s. A Go client sent it 90 commands with `retention.ms=1000` on one connection, timed out and reset their streams.
`retention.ms=-1` succeeded through another node. In 8 of 46 trials a cancelled command then applied, which deletes acknowledged records.
With HTTP/1.1, or with 20 commands, none did.

**Cause (by reading):** A handler sees a reset only once net/http has parsed it, behind the other streams' frames. A pause under 500 ms does not mark the command as delayed.

**Failed attempt:** Always waiting for [the whole close delay](bug-pipelined-commands-each-wait-for-a-close.md). The command still applied in 2 of 50 trials.

**Open.** `TestCommandDoesNotRunIfItsStreamResetIsParsedLate` is an expected failure. It injects the late cancellation instead of pausing a process.
