# A node that reopened found its own port in use

**Found by** a model that had not written the code, repeating the new process tests on loaded cores.

**How it showed.** A node that had fenced its data exited with `--kafka-addr ...: address already in use` instead of reopening. `TestBackupReportsAForgottenNodeThatAPeerKnows`
then timed out, in 1 of 4 runs. Any test in which a node starts a new incarnation could fail so.

**Cause.** The Kafka server closes its listener on a goroutine that nothing awaits. The process closes it as well, but only the first `Close` of a `net.TCPListener`
waits until the descriptor is released. A loop of these steps with real sockets failed 2 of 20,000 binds, and none with the fix.

**Fix.** Every `Close` of the peer, Kafka and HTTP listeners waits for the first one.

**Rejected.** Repeating the bind would delay the report of a port that another program holds. Waiting for `Serve` to return is not enough, because the closing goroutine may hold the last reference.

**Cost.** None.

**Test.** `TestPortsAreFreeAfterACloseThatAFrontEndHasStarted`.
