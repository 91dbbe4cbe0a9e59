# A recovery brought deleted keys back

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** A gap was filled from a copy that predated the purge of a tombstone, and a linearizable read returned the key.

**Cause.** Such a copy was the last choice, with only a warning. WAL files were not checked at all.

**Fix.** Once the tombstone is gone, nothing can tell that copy's deleted keys from its live ones, so either default is wrong. The
command refuses until `--stale-copies` says `use` or `ignore`. A fill that reaches the purge point brings its own tombstones, and
needs no decision. Among safe copies the least compacted goes first, because a partial snapshot lacks the earlier values of keys
whose later records are lost.

**Cost.** A script that met this case now stops.

**Tests.** `TestStaleCopyNeedsADecision`, `TestGapIsFilledFromTheLeastCompactedCopy`.
