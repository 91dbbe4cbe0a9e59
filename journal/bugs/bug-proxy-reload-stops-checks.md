# After a reload, the proxy keeps a hung node's connections

**Found by:** a model that had not written the code, testing deployments.

**Symptom:** A Java producer that had connected before the documented reload waited for its own timeout when a leader
hung.

**Cause:** HAProxy's old worker keeps its connections but runs no checks.

**Fix:** The generated configuration has `hard-stop-after 10s`.

**Cost:** Clients reconnect once, 10 s after a reload.

**Test:** `TestProxyConfigStopsTheOldWorkerAfterAReload`.
