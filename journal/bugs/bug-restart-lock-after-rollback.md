# The lock of a rollback stopped the next upgrade

**Found by:** a model that had not written the code, testing the [lock](bug-concurrent-rolling-restarts.md).

**Symptom:** The upgrade stopped at its last rack, and could neither resume nor abort. A rollback that began during
maintenance also stopped at its last rack. No release had this bug.

**Cause:** A 0.3.0 metadata leader leaves the owner in the catalog, and the next run revived it by turning maintenance
on. Each step also repeated the check that is meant for the start of a run.

**Fix:** The owner counts only beside `maintenance=true`. Under a 0.3.0 leader a run writes `True`, which both releases
parse, and which also keeps a new run from starting. The check runs once. A run that began during maintenance and ends
under a 0.3.0 leader writes `TRUE`, which stands for neither a run nor an owner; leaving `True` or `true` refused the next run.

**Cost and limits:** Under a 0.3.0 leader, no run starts during maintenance.

**Test:** `TestLockLeftByARollbackDoesNotStopTheNextUpgrade`, `TestRollbackFinishesDuringEarlierMaintenance`,
`TestRollbackDuringEarlierMaintenanceDoesNotStopTheNextRun`.
