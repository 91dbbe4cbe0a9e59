# `produce` built batches that no node accepts

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. Lines of 1 KB were refused as too large with
`max.message.bytes=10485880`.

## Cause

Nodes limit that setting to 4 MiB, and the command did not.

## Fix

The command applies the same limit.

## Tests

`TestProduceWithAMessageLimitAboveTheLargestBatch`
