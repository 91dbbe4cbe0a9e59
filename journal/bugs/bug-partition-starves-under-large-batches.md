# A partition got no acknowledgement for over 20 s while others were served

**Found by** a model that had not written the code, overloading the disks with large batches.

**Causes.** A request carries a batch for each of a node's groups, and only a quarter of them commit before it times out. A log of each answer with the queue's state showed four causes:

1. A served retry was charged for every waiting flow of its group, although those then timed out unserved. One group waited three rounds.
2. Groups that were due all had the same rank, and lost it with each refusal.
3. A first attempt, which includes a retry on a new connection, waited behind all retries. Its client came back up to 15 s later.
4. The throttle time of up to 15 s stopped the only clients that had records for a group.

**Fix.** Each group has the virtual time at which it has earned all that it was served. Its retries are due by then at the latest, and a past time is their rank. While requests time out,
a group's first flow has that rank too (`fairqueue`). A pause lasts at most 3 s, or 100 ms per paused connection (`node/appends/retry_schedule.go`).

Three processes with disks of 12 MiB/s get 18 MB/s of random records for 40 s from franz-go producers with a timeout of 2 s. Up to five clusters shared four cores. A cell has one figure per run:
the longest time in seconds for which a partition with waiting records got no acknowledgement.

| Build | 6 producers, 60 groups, records of 200 to 900 KB | 30 producers, 90 groups, 20 to 200 KB |
|---|---|---|
| Before | 24, 17, 26, 18 | 12, 15 |
| The queue, and the rejected count of bytes below | 18, 19, 32, 17, 11 | 18 |
| **The queue and the pause** | 14, 13, 14 | 10 |

One round over a leader's 20 groups takes about 5 s in the first column, where the median partition's longest wait is 8 to 9 s.

**Wrong guesses.** The pauses alone: with an earlier version of the queue and no pauses, the figures were 16 and 19. Counting only the refused bytes that a client can commit within its timeout left the long tail in the second row.

**Cost.** Fewer than 150 paused clients return sooner, and upload their refused batches more often.

**Clients without retries.** The rank applied only after a retry on the same connection. Appends that were never repeated, or came by HTTP, were served in random order: in the simulator, 72 of 300 groups got
none of 484 commits. Any timeout in the queue now starts the ranking (`TestNoGroupStarvesIfClientsSendNoRetries`: 6 of 90 groups without a record before, none now).

**What remains.** Shares are equal, so a partition with more than its share still drains last. Its newest record waited 44 to 54 s after the fix, and 37 to 63 s before. With many clients, a partition
that only one of them uses can still wait for a pause of 15 s.

**Tests.** `TestNoGroupStarvesWhileItsClientsTimeOut`: over 20 visits of the client without a service before, at most 6 now. `TestOnlyManyClientsGetLongPauses`.
