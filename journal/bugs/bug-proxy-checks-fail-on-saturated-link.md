# The proxy marked healthy nodes down on a saturated link

**Found by:** a model that had not written the code, testing the front ends. Release 0.3.0 shows it too.

**Symptom:** Through the proxy, at 5 Mbit/s with a queue of 200 ms, `produce` of 15 MB exited with 1 in three of four runs.

**Cause:** A check had 500 ms for two round trips, the handshake and the answer, and both waited behind the client's data.
Each pair of failures closed the node's connections, so large requests never arrived.

**Fix:** With `timeout check 500ms`, each round trip has 500 ms. The same load finished in four of four runs, with no node marked down.
A dead or hung node is still marked down after 1.1 to 1.6 s.

**Cost:** The detection of a hung node takes two more round trips.

**Still open:** Checks still fail with a queue of 400 ms, or at 1 Mbit/s, because longer ones would delay the failover. `produce` finished
in both cases, but not at 1 Mbit/s with a queue of 1 s: franz-go cannot split a batch that it has sent.

**Tests:** `TestProxyConfigTimesEachRoundTripOfACheck`, and the expected failure `TestProduceProgressesBetweenFailedProxyChecks`.
