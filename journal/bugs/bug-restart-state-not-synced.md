# A power loss emptied the rolling restart's state file

**Found by:** a model that had not written the code, testing the operator's commands.

**Symptom:** After a power loss of the machine that ran it, a rolling restart could be neither resumed nor aborted.

**Cause:** The file was renamed without a sync.

**Fix:** The file, its directories and its removal are synced, by the functions that `cert create` uses. The layout file of
`pacelog dev` had the same mistake. Backups already synced their files.

**Cost:** Two syncs per saved state.

**Test:** `TestRollingRestartStateIsDurable`.
