# Records dropped by a node's stop fired no alert

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** 79 `acks=0` records were missing after a SIGTERM.

**Cause:** They were counted milliseconds before the process exited, so no scrape saw them.

**Fix:** After handing over its leaderships, the node passes its unscraped counts to a peer, preferably in another rack.

**Cost and limits:** Such a stop can take a second longer. The alert names the peer. Drops after the handover, or
without a live upgraded peer, are only in the log.

**Test:** `TestStoppingNodePassesItsDroppedRecordCountToAPeer`.
