# A restored snapshot voted before a distant witness had connected

**Found by.** A model that had not written the code, testing replication.

**How it showed.** At a round trip of 200 ms, an offset was acknowledged twice although the witness was up.

**Cause.** A voter that was not connected after 300 ms counted as down.

**Fix.** The vote floor also waits for a voter that is connected, or whose first dial has not failed, for up to 5 s.

**Cost.** If a voter's host is silent, a restarted node first votes after the dial's 2 s, or the handshake's 3 s. A closed port
costs nothing, and acknowledgements never wait.

**Tests.** `TestSnapshotWaitsForAWitnessThatIsStillConnecting`.
