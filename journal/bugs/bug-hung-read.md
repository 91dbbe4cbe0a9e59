# One hung read blocked the reads of other topics

## How it showed

A model that had not written the code blocked the reads of one segment. Fetches of that topic and of another got no answer in 60 s, and the
cluster was healthy.

## Cause

The read kept the I/O scheduler's window. A wait for the disk ended only after a failure of the disk, which only writes could show.

## Fix

A read that WAL writes have overtaken for 5 s leaves the window, and after 15 s is a disk problem, so the leaders move. Every client's wait
ends after 20 s with a retriable error. If another replica is in step, the files of a consumer's hung read are
[suspended](bug-bad-sectors.md), and backfill replaces them.

## Cost

Other reads wait for those 5 s. The hung system call keeps its thread. Lookups in producer files bypass the
window and are not watched.

## Tests

`TestHungReadEndsAndBlocksNoOtherFile`.
`TestRangeOfAHungReadIsReplaced`.
