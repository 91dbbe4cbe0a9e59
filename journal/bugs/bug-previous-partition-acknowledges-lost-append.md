# A previous partition acknowledged an append that a recovery had lost

## How it showed

The model that fixed the HTTP retries found it by reading. A unit test confirmed it.

## Cause

The lookup for a moved key did not check the lost ranges, as an append does.

## Fix

It answers `sequence_too_old` for such an append.

## Tests

`TestPreviousPartitionAcknowledgesNoLostAppend`
