# Idle tails made a leader refuse its peers' calls

## How it showed

A model that had not written the code, testing the clients, found it. With 34,200 tails of one partition on 9 nodes, forwarded appends to
another topic took up to 5 s.

## Cause

Each tail held a goroutine on the leader, and one of the 32,768 calls that a node serves.

## Fix

A node forwards one read for all its tails at the same offset. Other reads are not shared, because an answer that predates them would not be
linearizable. At most 16,384 forwarded reads wait on a node, without goroutines. Further ones get existing records, or 429.

## Tests

`TestIdleTailsShareOneForwardedRead`, `TestForwardedWaitsAreBounded`
