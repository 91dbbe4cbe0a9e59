# The audit's compression check fails on a busy host

**Found by:** the audit's `overload` scenario.

**Symptom:** Leaders saved a fifth of the compressible records' size, and the check requires a quarter. Confined to one
shared core, 0.3.0 fails its own audit too, with 23%.

**Cause:** The audit was wrong. Leaders [compress only batches up to 32 KiB](../leader-compression.md), and franz-go's batches
grow with the latency. Counters in patched builds showed 75% of those bytes in larger batches, and 74% for 0.3.0.

**Fix:** The compressible producers limit their batches to 32 KiB. The check is unchanged. On one shared core, the
savings are now 74%.

**Cost:** Those producers send no large batches; the audit's others still do.

**Test:** The scenario, under `taskset` with one core.
