# The WAL could exceed its limit during a deferred flush

## How it showed

A model that was fixing another bug saw `TestBurstIsWrittenOnceAndFlushedLater` replay more than the limit.

## Cause

A deferral doubled the target, and the room above the target stayed the same.

## Fix

The target grows by half, and the room shrinks by as much.

## Cost

That test's burst acknowledged 3% less (one run).

## Tests

`TestWALIsFullAtItsLimitDuringADeferredFlush`
