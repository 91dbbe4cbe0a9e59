# Catch-up exceeded its cap on a slow link

## How it showed

A model that had not written the code, testing the core, measured 11.6 MiB in flight under a cap of 4 MiB, with records of 4 MB at 10
Mbit/s.

## Cause

A stream timed out while its block was on the link, freed its reservation, and asked the next source for the same block.

## Fix

The oldest request of such a stream counts against the cap until its chunk arrives, or would have at 128 KiB/s. A block above 1 MiB extends
the timeout at that rate.

## Failed attempt

Counting all of the stream's requests delayed the change from a paused source to 17 s.

## Cost

A source that stops without being declared down delays large blocks longer.

## Tests

`TestChunksOfTimedOutStreamsCountAgainstTheCap`
