# Random I/O errors were taken for a bad sector

**Found by** the simulator, at seed 4509.

**Symptom.** A fifth of a node's operations on its WAL failed at random. At a start, the node quarantined its intact data.

**Cause.** Reading the manifest takes several operations, so about half of the attempts failed. Eight failures in a row counted as a bad sector.

**Fix.** It takes 24.

**Cost.** Recognizing a real bad sector takes three times as many failed reads.

**Test.** `TestSeriesOfRandomErrorsIsNoBadSector`.
