# A backup copied another cluster's records

**Found by.** A model that had not written the code, testing the operator's procedures.

**How it showed.** A node was backed up through a forwarded port, and another cluster listened at its advertised loopback address.

**Cause.** Only the catalog's cluster ID was checked.

**Fix.** Each snapshot names its cluster. A node of 0.3.0 does not, and is not detected.

**Tests.** `TestCreateRefusesALeaderOfAnotherCluster`.
