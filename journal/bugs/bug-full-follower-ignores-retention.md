# A full follower ignored a shorter retention

## How it showed

A model that had not written the code, testing storage, saw it with a memory limit of 4 GiB and 600 idle groups.

## Cause

The WAL's target size exceeded the files that it had. On a full disk it could not grow, so it counted as full, released nothing, and refused
the checkpoint with the new log start.

## Fix

On a full disk the target is at most four files, plus twice the groups' bases.

## Cost

More bases and syncs while the disk is full.

## Tests

`TestTargetOnAFullDiskFitsTheInitialFilesUnderALargeMemoryLimit`
