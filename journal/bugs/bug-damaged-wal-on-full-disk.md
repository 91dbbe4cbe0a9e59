# A node with a damaged WAL and a full disk exits at startup (open)

**Found by** a model that had not written the code, testing combined faults under load.

**Symptom.** The node exits with `initialize data directory ...: no space left on device`. On real processes it did so with 0, 18 and 60 MiB
free. With 110 MiB it started, and the cluster became healthy.

**Cause.** A damaged WAL is quarantined, and the new incarnation preallocates another of up to 80 MiB. A node's own reserve, 5% of the disk,
covers that unless the disk is smaller than 1.6 GiB or something else has filled it.

**Attempts.** None was implemented. The node could only free quarantined data, which a recovery may need, and it cannot ask its groups before it
has started. A smaller WAL would not fit a completely full disk, and would give up the space that keeps the WAL writable on one.

**Test.** Expected failure `TestNodeWithADamagedWALStartsOnAFullDisk`. It also checks that the node recovers once it has space.
