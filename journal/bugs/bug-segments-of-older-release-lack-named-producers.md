# A recovery from segments of release 0.3.0 forgets named producers

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** One of three nodes of release 0.3.0 lost its disk, and the WALs of the others were damaged. After `group recover` with the current
build, 12 retries of named HTTP appends were written again.

**Cause:** The records came from segments, which hold no producer names. Release 0.3.0 keeps an active producer's name only in the WAL: in its
entries, and in bases and checkpoints. It does not write [`named-producers`](bug-recovery-forgets-sequences.md). A replica that has backfilled a range
can have all of that range's names in one WAL write. In a repetition, a search of the surviving disks for the producers of 30 such retries found
their names only in WAL writes that fail their checksum.

On real processes, with a sole survivor that had backfilled the record, and damage to each WAL write with the name:

| The disk was written by | `named-producers` | The retry |
|---|---|---|
| 0.3.0 | absent | written again |
| 0.3.0, with the damage in another write instead | absent | recognized |
| 0.3.0, then the current build for 2 s | absent | written again |
| 0.3.0, then the current build for 35 s | present | recognized |
| the current build | present | recognized |

**Why it stays open:** No intact write has the name, so a recovery cannot tell the retry from a new producer's first append. The guarantees of 0.3.0
state this exception. No fix was attempted. An upgraded replica saves the file at its first sync, about 30 s after its start. A sync at the
start would shorten that window, but would not help a disk that the current build first sees after the damage.

**Test:** `TestRecoverySoonAfterAnUpgradeKeepsNamedProducers`, an expected failure. Its control passes after the first sync.
