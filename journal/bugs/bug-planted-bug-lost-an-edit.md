# A planted bug with two edits in one file got only the second

## How it showed

In a run of the planted bugs, `purge-without-all-members` survived every directed test and minutes of seeds.

## Cause

`pacelog-sim mutate` applied each edit to the original file, so the last replaced the others. The remaining half of the bug changed
no result. The first guess, a missing test, was wrong: with both edits, `TestPurgeWaitsForEveryMember` fails.

## Fix

The edits of one file accumulate. It costs nothing.

## Tests

`TestOverlayHasEveryEditOfOneFile`
