# Retention was late by almost a period after a burst

## How it showed

A model that had not written the code, testing storage, found records readable long after `retention.ms`.

## Cause

The search started only when the oldest record's time, interpolated by offset within its file, was old. After a burst that time is near the
file's last.

## Fix

Each search returns the stored time of the first block that it keeps, and the next starts when that is old.

## Tests

`TestRetentionIsPunctualAfterABurst`
