# A not-found report skipped a backup's check for forgotten groups

**Found by:** a model that had not written the code, reading recent fixes.

**Symptom:** After a metadata recovery and with a node down, `backup create` exited with 0 if a request for a node's report got `not_found`. A node whose
catalog lags behind a load balancer answers so. The reproduction on real processes used a proxy that substituted an unknown node ID.

**Cause:** The check took any `not_found` for release 0.2.0, which cannot list forgotten groups.

**Fix:** That answer to a report request is transient. The check is repeated, and after `--timeout` the command exits with 1. It has no cost.

**Test:** `TestCreateFailsIfTheReportOfAListedNodeIsNotFound`.
