# A node at its memory limit fails the proxy's check

**Found by:** a model that had not written the code, testing deployments.

**Symptom:** When the node began to refuse new connections, the proxy closed all established ones.

**Cause:** The check is a new connection, and was refused like any other.

**Fix:** A connection that is refused for memory, for the connection limit or for an outdated catalog has 250 ms to send
`HEALTH`, and is then answered. At most 1,024 wait.

**Cost:** A silent refused connection is reset 250 ms later.

**Test:** `TestHealthProbeIsAnsweredWhileConnectionsAreRefused`.
