# A disk fault that passed destroyed intact data

**Found by.** Models that had not written the code, testing disks, with a FUSE device that falsifies single requests, and with `umount -l`.

**How it showed.** No stored byte had changed in any of these.

| Trigger | Result |
|---|---|
| The volume is detached for 0.3 s | Its segments were deleted, also with three replicas if all nodes had the fault |
| One read of a segment or a producer file returns wrong bytes | The file was deleted, or its range left the manifest |
| One read of the WAL's end returns zeros | The node served a shorter log, and used an acknowledged offset again |
| One write of a header fails, and the other slot is unreadable at the next start | The older slot was selected for good |
| One wrong read of the identity or the WAL's manifest, or one second of EIO, at a start | The node quarantined its data |

**Cause.** Each layer acted on its first observation, and the action was irreversible. Only ranges with EIO were suspended instead of dropped.

**Fix.** Nothing is destroyed on one observation.

- The server resolves every path from the descriptor of the locked data directory. A detached volume stays reachable, so no file looks missing and no write goes to the mount point.
- Segments, retained WAL bytes, producer files and small files count as damaged only if a second read agrees. A salvage reads each invalid sector of the WAL twice.
- A missing or damaged range is suspended like an unreadable one. Its file stays until another holds the range, and every 5 s the first span is verified again.
  The manifest marks such ranges, so that a start neither serves nor forgets them. Producer files are kept until the store is complete.
- `Open` keeps a file that it cannot decode, and never records one as final of which it read only one slot. While the replica has a gap, both kinds are read again.
  A recovery gives them up, because it uses their offsets again.
- A failed write of the confirming slot fails the sync, so the flush writes those blocks to a new file.
- The WAL's recovery reads the position after its last record again. Any hidden record starts there, so the check costs a page and not a second scan.
- A start repeats its reads before it quarantines: for 3 s after wrong bytes, for 20 s after a media error, and for 2 minutes if the node is its only seed.

| Rejected | Why |
|---|---|
| Check a label after ENOENT, as for secondaries | The volume can return between the two calls |
| Never quarantine after EIO | A bad sector in the WAL would keep the node down for good, and `group recover` needs it running |
| A separate file for suspended ranges | It would need its own syncs and its own damage rule. Release 0.5.0 reads the manifest's mark as "final" |

**Wrong guesses.** The first version kept never-synced files without telling the marker, so the next start reported them as damage; `TestSingleReplicaSurvivesCrashesDuringSyncs` caught that.
It also left torn ranges unmarked in the manifest if the file had a blank slot, so they were served after a restart; `TestStoreMatchesModel` caught that.

The pinned descriptor hid a volume that was mounted over a running node, which the earlier ENOENT had reported by accident. A model that had not written the fix found that.
The poll of the free space now compares the descriptor with the path, and marks the disk as failed after 3 s (`TestDetachedDirectoryIsReportedAsAFailedDisk`).
Simulator seed 2616 showed that a skipped file with one torn slot was never read again (`TestSkippedFileWithOneTornSlotIsReloaded`).

A suspected loss was not one: `Open` removes a never-synced segment without a directory sync, and a later process may use its ID again.
The new file's first sync is preceded by a sync of that directory on every disk, which also makes the removal durable. This is reasoning only.

**Cost.** A damaged file takes its space until the repair, and keeps its replica active. A node with a damaged WAL starts 3 to 20 s later, and so does one whose own files prove a rollback.
A detached volume stays in use, and is reported, until the node stops.

**Limits.** If both reads of the WAL's end return zeros, and the process had not run for 100 ms after those writes, the disk looks like one that lost them.
A fault that outlasts the wait at a start still quarantines the data, from where `group recover` takes it. A segment that is absent from its directory's listing when the store opens is a gap until the next start.

**Tests.** `TestPassingFaultDestroysNoSegment`, `TestOneWrongReadOpensNoGap`, `TestOlderHeaderSlotIsNotSelectedForGood`, `TestFailedConfirmationFailsTheSync`, `TestDroppedFileDoesNotReturn`,
`TestPassingFaultDiscardsNoRun`, `TestOneWrongReadNeverShortensTheLog`, `TestOneWrongReadHidesNoPayloadFromASalvage`, `TestDamageThatPassesStartsNoIncarnation`, `TestPinnedFileSystemStaysOnADetachedDirectory`.
The simulator has two new faults, which excuse no loss with any number of replicas: one wrong read, and store files that are missing or misread for a while.
