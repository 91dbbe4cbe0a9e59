# `consume --from TIME --follow` could skip its first record

## How it showed

A model that had not written the code suspected it from reading. A stub broker confirmed it.

## Cause

If no record has the time, the client library asks for the log end in a second request. A record can arrive between the two.

## Fix

The command asks for the log end first, and starts no later than there.

## Tests

`TestFollowFromATimeSkipsNoRecordAppendedDuringTheSearch`
