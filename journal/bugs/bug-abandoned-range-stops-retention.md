# An abandoned range stopped retention for a period

## How it showed

A model that had not written the code suspected it from reading.

## Cause

Its empty block has the time of the recovery.

## Fix

A search by age passes a file without records as it passes a gap.

## Tests

`TestAbandonedRangeDoesNotStopRetention`
