# A backup from a distant host stalled all commits, and failed KafkaJS producers

**Status:** fixed. No release had it: it came with [the consistent cut](bug-backup-splits-transaction.md).

**Found by:** a model that had not written the code, testing transactional clients.

**Symptom:** With 2,000 partitions and a round trip of 100 ms to the backup's host, all commits waited for 3 s, 6 s and 8 s. After 5 s of one wait, KafkaJS got `CONCURRENT_TRANSACTIONS`, and its producer was stuck.

**Cause:** During the hold, the command sent one request per partition, 32 at a time. A held EndTxn kept the timeout of 5 s, on the assumption that every client repeats it. KafkaJS does not.

**Fix:**

- `POST /backup/snapshots` takes up to 2,048 snapshots on one node, and 32 such requests are in flight. A hold is four round trips: its start, the consumer offsets, the other partitions, and its end.
  A response ends early at 8 MiB of states, and the command asks for the rest. A node of 0.5.0 still gets one request per partition.
- A held commit's timeout starts after the longest possible hold. That is now 15 s instead of a minute, also if backups overlap, so the answer arrives within the 30 s that KafkaJS waits.

| Option | Why not |
|---|---|
| More single requests in flight | Each needs a connection and its handshakes, during the hold |
| Wait longer only for clients that look like KafkaJS | The other clients lose nothing by waiting, and the detection is a heuristic |

**Wrong guess:** that 0.5.0 answers an unknown route with `not_found`, as the tests' fake node did. It first refuses the body as `invalid`. A run beside a real node showed that
`backup create` therefore failed outright if 0.5.0 led a transaction coordinator. After a refused body, the command now asks again without one (`api/optional_route.go`).

**Cost:** In the same setup, the slowest commit takes 0.41 s, and under 0.1 s without the delay (one run each). A backup fails if its snapshots cannot be taken and transferred in 15 s.
A commit that waits while its coordinator changes still gets `NOT_COORDINATOR`, like any other request in flight.

**Tests:** `TestHoldTakesOneSnapshotRequestPerLeader`, `TestHeldCommitSucceedsWithoutARetry`, `TestMissingRouteIsToldFromAnInvalidBody`, and those of `admin/snapshot_batch_test.go`.
