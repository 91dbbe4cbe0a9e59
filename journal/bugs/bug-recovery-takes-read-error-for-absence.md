# A recovery took a read error for absence

**Status:** fixed.

**Found by:** a model that had not written the code, testing disks.

**Symptom:** While all reads of one survivor's disk failed for a second, `group recover --force` recovered from a shorter log, and dropped 20 acknowledged
records without `--accept-loss`. In another run, one failed read of `named-producers` made a recovery forget a named producer without `--forget-producers`, so its retry was stored twice.

**Cause:** The plan printed a node's read error, but refused nothing for it. The export, the reader of `named-producers` and the search for a store's last term skipped
whatever failed. After ten minutes of errors, a quarantine was deleted although its unreadable stores had never been compared with the recovered log.

**Fix:** One rule, in `node/recovery/read_errors.go`. After it has read its copies, a node probes its volume and the neighbours of each failed file.

| The probes | The data is | A recovery needs |
|---|---|---|
| Fail, or the error is no media error | Unavailable, as on a node that has not answered | `--abandon-nodes` |
| Succeed | In bad sectors | `--accept-loss` |

Both are part of the confirmation, so an error that begins after the dry run needs a new one. An export, and the first phase of a recovery of `metadata`, fail during an outage.
The request carries what the plan found in each `named-producers`, and fails if that file is no longer readable, or if the source has fewer offsets than planned for any reason.
A quarantine waits for an outage of any length, and for a store that does not open. Only bad sectors that outlast ten minutes are skipped.

**Rejected:** Accepting every read error with `--accept-loss`: operators give that flag for a known gap, and an outage would then widen the loss unseen.
Reading all copies twice: a salvage of a large WAL can take seconds, and two could exceed the call's timeout for good.

**Cost:** A recovery beside a bad sector needs `--accept-loss`, even if that sector held nothing of the partition. A quarantined store that never opens stays, with its WAL, until an operator deletes it.

**Tests:** `TestRecoveryGivesUpUnreadableDataOnlyByChoice`, `TestCopiesReportAReadOutageAsUnavailable`, `TestExportFailsDuringAReadOutage`,
`TestReadErrorsInARecoveryForgetNoNamedProducer`, `TestUnreadableQuarantineOutlastsAllRetries`.
