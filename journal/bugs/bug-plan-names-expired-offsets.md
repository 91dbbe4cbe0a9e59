# A recovery's plan called expired offsets lost

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** The source had lost its WAL, and retention had deleted its first 116 offsets. The plan listed them as lost, with no sign that they might have expired.
The recovery itself lost no record.

**Cause:** Only the WAL records the log start. Without it, the log starts at 0, and the deleted segments are a gap.

**Rejected:** Starting the log at the first stored offset. A lost or damaged first segment leaves the same files, and its loss would go unnamed.

**Fix:** If the lost offsets begin before a quarantined source's first record, the plan adds that retention may have deleted them.

**Cost:** `lost_offset_count` still includes them. An exact count needs the log start in the segments' manifest, which is a format change.
Cluster version 5 stores it in a [marker file](../store-marker.md).

**Test:** `TestPlanSaysThatLeadingOffsetsOfAQuarantinedSourceMayHaveExpired`.
