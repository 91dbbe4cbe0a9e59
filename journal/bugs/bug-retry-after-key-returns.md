# A recent HTTP retry got 409 after its key returned to a partition

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. A topic grew from 1 to 2 to 3 groups, so that a
key mapped to partition 0, 1 and 0.

## Cause

The search of previous partitions left out the current one, and partition 1 called the sequence too old.

## Fix

The search includes the current partition if it is older than the last growth. That costs one lookup per producer and node after a growth.

## Tests

`TestRetryAfterAKeyReturnsToItsPartition`
