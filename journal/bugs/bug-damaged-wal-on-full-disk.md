# A node with a damaged WAL and a full disk exited at startup

**Found by** a model that had not written the code, testing combined faults under load.

**Symptom.** The node exited with `initialize data directory ...: no space left on device`. On real processes it did so with 0, 18 and 60 MiB
free. With 110 MiB it started, and the cluster became healthy.

**Cause.** A damaged WAL is quarantined, and the new incarnation preallocated another of 80 MiB. The quarantine would free that much, but only
a running node can learn from its groups that they do not need it.

**Fix.** The new WAL takes half of the free space, and at least two files; the limits for a full disk scale with its file count. The space for those two is
held by the file `spare-space`, which a start creates if eight times its size is free (`node/datadir/spare_space.go`). Without that file, the process
closes its listeners and repeats the start whenever space is freed (`server/space_wait.go`). An empty directory still refuses to start on a full disk.

A model that had not written that fix showed that a full secondary still ended the start, because the incarnation needs a directory there too. Each secondary now has a spare file of
256 KiB, and any lack of space while a member opens its incarnation leads to the wait. A start that cannot store the identity removes its WAL, or each attempt would leave one.

| Rejected option | Why |
|---|---|
| Taking the oldest files of the damaged WAL | They are released, but a recovery reads them when a base or a secondary is lost |
| Smaller files | The size is fixed for the incarnation, so one full disk would leave a busy node with thousands of files |
| Only waiting | A small disk that the node has filled itself never gains space |

**Cost.** 20 MiB per node. A used spare file returns only at the next start.

**Tests.** `TestNodeWithADamagedWALStartsOnAFullDisk`, `TestStartWithoutTheSpareFileCanBeRepeatedOnceThereIsSpace`, `TestNewIncarnationTakesTheSpareSpaceOfAFullSecondary`,
`TestStartsThatLackSpaceForAnIdentityLeaveNoIncarnation`.
