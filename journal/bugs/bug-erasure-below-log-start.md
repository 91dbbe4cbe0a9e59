# Erased values stayed in a segment below the log start

## How it showed

A model that had not written the code, testing storage, found a replaced value in the files at six times `max.compaction.lag.ms`.

## Cause

A pass looked only at records from the log start on, and the file was kept for those.

## Fix

With an erasure deadline, a pass rewrites the segment that the log start divides.

## Cost

One more segment per pass while the log start moves.

## Tests

`TestErasureCoversValuesBelowTheLogStart`
