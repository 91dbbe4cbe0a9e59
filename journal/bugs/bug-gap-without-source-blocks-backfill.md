# A range without a source blocked all later backfill

## How it showed

A model that had not written the code suspected it from reading.

## Cause

A receiver asked only for its oldest gap, and a source offered only from the start of that.

## Fix

A source that lacks the start offers its next range, which 0.3.0 ignores. After about a second without a plan, the receiver fetches the
later ranges first.

## Tests

`TestRangeWithoutASourceBlocksNoLaterBackfill`
