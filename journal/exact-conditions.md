# Exact conditions behind the manual

The manual says what a user sees and does. These are the thresholds and special cases of 0.5.0 that [it leaves out](manual.md), because no user acts on them. A *group* is a partition.

## Catch-up

A replica that returns with its disk counts for quorum at once, and fills its gaps as fast as `latency.target` allows. If its
disk is busy, a node's replicas get in step together at the end. `pacelog group describe` shows each replica's lag, source, rate and
estimated finish, and the log line `backfill planned` explains the source.

While commits approach `latency.target`, backfill, replays and compaction slow down, but keep at least 15% of a disk.
A load that already missed the target before the catch-up does not slow it, unless its misses grow by half.
A returning node postpones the compaction of its followers until their logs exceed twice `compaction.retain.bytes` or its disk gets short of space.
Topics with `max.compaction.lag.ms` are exempt.

The first time that a node reaches a write limit of its cgroup, its WAL stalls a few times for up to 100 ms. It then stays below that limit, also after a restart.

## Admission

A longer backlog waits in the clients. The refusal carries a throttle time of up to half the batch's age and at most 15 s, which spreads the retries at the rate at which the node commits.
franz-go and Java send nothing to that node meanwhile; librdkafka only reports it. A retry on the same connection keeps its age, and a group's retries are served oldest first.

A node that takes over 250 ms to read its established Kafka connections delays new ones by up to 5 s, newest first, so that the retries of clients that time out do not displace all other work.
The proxy's health probes are exempt.

A leader's uncompacted log, besides the WAL, is at most 1.25 times `compaction.retain.bytes` plus 128 MiB. On a follower, or a leader
with a gap, the bound is 3 times that setting plus 256 MiB. If the snapshot exceeds a fifth of the setting, the whole log may exceed
these bounds by about 1.6 times its live data; after a mass deletion, that holds again from the next compaction.
A follower at its bound drops records until it has compacted, unless commits need it and no replica can fill a gap that blocks its compaction.

Some effects of overload remain:

- Kafka answers in order, so quiet groups wait for busy ones on the same connection. Give them their own producer.
- Quiet groups slow down too, above all beside batches near 1 MB, or if their own requests exceed 128 KiB.
- A node with queued appends also slows down when other programs stall its disk or processors, and briefly after a lasting rise in round-trip or sync time.

Failures in three different seconds are a problem, and fewer a warning. Malformed and unauthorized requests appear only in metrics.

## Leader changes

`pacelog group describe TOPIC:N` shows why a leader changed or stays. These changes happen at once:

| Reason | Condition |
|---|---|
| `leader unreachable` | The leader refuses connections, or is silent for 700 ms. |
| `lost majority`, `higher term` | It cannot reach a majority, or another was elected. |
| `disk failure` | A write fails, or the flush of a full WAL stalls for 5 s. |
| `disk failure` | A WAL write stalls for 1 s (plus 1 s per 4 MiB), and another majority's disks are five times as fast. If those are overloaded, it must stall for 5 s. Within a minute of the previous change, the leader stays for 5 s if its followers commit. |
| `commits stalled` | Nothing has committed for 2 s, and another majority could commit. |
| `shutdown` | After SIGTERM, transfers are spread over 2.5 s, or 7 s for librdkafka and sarama producers (also in a drain), because those pause at each move. |

Timeouts grow by up to 4 s on a node that is short of processor time, and toward one that is overloaded. A longer pause moves its groups. The other changes wait until the group's previous change is a minute old:

| Reason | Condition |
|---|---|
| `disk failure` | The disk is [full](../docs/troubleshooting.md#a-disk-is-filling); a read, a flush or a step of a compaction has run for 15 s; or the leader has been unable to read any of its segments for about 8 s. |
| `appends failing` | Appends have failed for 5 s, and a voter in step is five times as fast, reaches a better majority, or lacks what blocks the leader. That voter refuses no appends itself. |
| `slow link` | Commits have missed the latency target for about 4 s, and another majority's links are five times as fast. |
| `overload` | The node has been slow for 3 to 5 s, still is, and meets the condition of `latency`; or it has queued appends for over a second while another had under half its traffic. |
| `gap` | The leader lacks part of the log. |
| `latency` | Repeated stalls, a starved processor or [packet loss](../docs/concepts.md#packet-loss) make the node miss the latency target for over 1% of the time, and half of its peers miss it a quarter as often. A peer with under a quarter of its traffic counts as missing at least 1%. A peer's worst 6 s do not count once they are 6 s old, if the node has had three stalls since. |
| `balance` | For 10 s, a peer has had under 75% of this node's traffic, by more than a tenth of the busiest peer's, or under 60% of its leaders; or the group has a [preferred leader](../docs/concepts.md#preferred-leaders). |
| `drain`, `replica removal`, `operator` | A command asked for it. A forced transfer does not wait. |

For `slow link`, `overload`, `latency`, `gap` and `balance`, the successor must be in step, not quarantined and not recently overloaded. Except for `latency`, it must not be busy either.
For `overload`, and for `latency` within 15 s of an overload of this node or of a third of its peers, neither it nor most of the other possible successors may be busy. Otherwise the leader
stays, sheds load, and may let its follower replicas fall behind. A node is quarantined after a restart, a disk failure, a bad link or a
handover for slowness or failing appends; a leader treats the target of a failed transfer likewise. A node is also quarantined while it follows a group's leader but reaches no majority of that group. For any other change, other nodes are preferred, but a quarantined one can lead.
Quarantine lasts 60 s from the end of its catch-up, and doubles with each repetition, up to 16 minutes.
After `slow link`, it also lasts until the links are fast again or the node restarts.

After all voters of a group have restarted, its [preferred leader](../docs/concepts.md#preferred-leaders), or else one that spreads the groups evenly, wins the election if it is running and lacks at most 4,096 entries.
It is skipped if its writes take longer than the latency target and a majority is five times as fast.

A node that meets the condition of `latency` logs `fitness to lead changed`, whether or not it leads anything. It is quarantined until a minute
after its last miss, and sends rack-aware consumers to the leader while the condition holds. One or two stalls move nothing, nor does one longer episode once it has ended for 300 ms.
If its peers have under 60% of its traffic, it first hands over the excess, and the rest only if it still misses the target 4 s later.

## Packet loss

A loss of 1% or more between nodes, or between one node and its Kafka producers, moves that node's groups for `latency`: within about 20 s at 1%, and 10 s at 5%.
The second case needs Linux and peers whose own producers have no such loss. Three quarters of the node's client
addresses must be affected, and at least three, so a few bad mobile links move nothing. Behind a trusted proxy, the addresses are those that it names.
Its times hold from a few hundred appends per second and node. Below that, a loss of 5% takes about 1,000 appends, and one of 1% about 5,000.

A loss of only the packets toward the node, or on HTTP connections, moves nothing. And a node without groups has no producers to measure, so it gets groups again after each
quarantine, and keeps them for a minute. In these cases, run `pacelog node drain N` until the link is repaired.

## Placement and full disks

Replicas are first spread by count, in proportion to the size of each server's data file system, so give a server with a larger disk
more bandwidth and cores too. A server whose average traffic or stored size exceeds its share by 8% then passes replicas
to others, so it may hold far fewer. Such a move needs a mean of 1 GiB per server, every replica in step, no recent overload,
and a group that has not moved for 6 hours. The `maintenance` setting suspends it.
If a receiver fills or fails during a move, the replica stays or goes to another server.

A group refuses appends unless a majority of its voters has space. A full leader stores no more records, and commits
through its followers until it hands the group over, within a minute.
If no majority has space, it hands over to a replica that has every record.

A full leader serves reads, backups and timestamp searches in its gap from other replicas.

## Deferred flush

A node normally writes each batch twice: to its WAL, and to a segment. If incompressible batches take over a fifth of its disk's
bandwidth, and appends, segment writes or a backfill that it serves wait for that disk, it keeps its WAL files instead, and segments refer to them.
The scrubber pauses meanwhile, for up to two hours a day. A backfill causes at most 1 GiB of such batches. Everything works as before, but
reading those batches is slower until the node has rewritten them. If `pacelog_deferred_flush_bytes`
never returns to 0, the load exceeds two fifths of the disk's bandwidth.

A retained WAL file also keeps deleted records. The node therefore starts rewriting once they exceed both the referenced data and 2 GiB, or half
of the free space, and stops deferring at twice that. It does both early enough for `max.compaction.lag.ms`, and slows appends if the rewrite is late. It defers only while
twice its reserve, 512 MiB and a quarter of the retained size are free.

## Recoveries

- Records are unproven if damaged WAL writes hide an election after them, or whether two copies descend from the same earlier recovery.
- A small compressed batch is lost with both of the WAL writes that hold its dictionary.

- The appended records get new offsets, and keep their keys, headers, timestamps and tombstones. One without a timestamp gets 0.
  Each gains a last header `pacelog-origin`, `GROUP_ID:TERM:OFFSET:TIMESTAMP` of its original, by which the command recognizes a copy that a later recovery has displaced.
  Its 25 to 65 bytes count toward `max.message.bytes`; raise that if the command reports a batch as too large.
  An application that republishes such a record to the same partition must drop the header: with the same key, value, headers and timestamp, it has the bytes of a copy.
- The command skips what the log holds at the original offset, and what it has appended before. Interrupt it, repeat it, and run it for every node, always as the same user.
  It uses one named producer and one round trip for each record, so `named.producer.expiry` must not pass in between.

Every unreachable member must be named in `--abandon-nodes`. If records are given up, its replica becomes [displaced records](../docs/recovery.md#displaced-records) when it returns, and is rebuilt.

`--force` only skips the question. Each risk needs its own flag, or the member of the same name in the HTTP request, such as `accept_loss`.

## Backups

- Consumer offsets are captured first, so consumers may repeat records but skip none. A restored offset below the log start is served as the log start.
  So is a partition that a member had subscribed to and not committed, whatever its reset policy. A consumer that joins during the backup, or assigns
  its own partitions and has not committed, follows its reset policy. Restored consumer groups have no members.
- A restored `compact,delete` group counts its compacted part toward `retention.bytes` only after its first purge of tombstones. After a change from `compact` to `delete`, a restored or rebuilt leader counts only the later records.

- A backup keeps values that compaction has removed until half of the group's backup is obsolete (a group of up to 1 MiB keeps none), and up to one file of expired records per group.
  To meet an erasure deadline, back up into a new directory and delete the old one.
- A group is also copied whole after a recovery that lost records, if it is compacted and its backup exceeds `retention.bytes`, or if a tombstone or an aborted transaction was purged between two backups.

## Several data directories

A node with [several data directories](../docs/deployment.md#several-disks) is also rebuilt if they are not of one age, as after snapshots that were taken one by one while it ran.
It misses only a directory that returns to the last second before a crash. Without the WAL in it, the lost writes count as damaged segments; with it, the witnesses apply.

- **The node is full** once the WAL's disk is down to its [reserve](../docs/troubleshooting.md#a-disk-is-filling) and no other has room, or once it is down to a quarter of that reserve.
  It leaves room for the WAL while another disk can take the segments. Placement and the status use the sum of the file systems.

## Metadata and deleted topics

Metadata never describes a deleted topic whose name is in use again, unless a recovery of the metadata group has forgotten it.
Before each response, a majority confirms the leader of the metadata group or, after up to 500 ms, of one of the topic's groups.
Without a confirmation in 2 s, the topic gets the retriable `LEADER_NOT_AVAILABLE`; librdkafka consumers report "Subscribed topic not available".
An unknown topic gets that error too until the metadata leader confirms its absence. Kafka Streams would stop at it, so its connection is reset instead, unless it lists all topics and another is confirmed.
A node that still lacks the metadata leader's changes resets connections that have not produced.
A minority with silent peers resets the connections of Streams and aiokafka consumers, which it knows by their default client IDs, instead of listing an unconfirmed topic.
It also resets any connection without `acks=0` instead of denying a login, or a user without any right.
While the metadata group is down, a topic without any leader is listed with leaderless partitions if a group of `__consumer_offsets` on that node confirms that no topic has been recreated.

## Old retries and consumers

- A sequence gap, or a new epoch that does not start at 0, gets `NOT_ENOUGH_REPLICAS`. If a topic's deletion, `group recover` or a final error on that connection caused the
  gap, the retry on that connection is written, and a skipped sequence is then [unverifiable](../docs/clients.md#unverifiable-retries). Any other gap gets
  `OUT_OF_ORDER_SEQUENCE_NUMBER` after 2 s of retries, and a producer with no other batch in flight may continue with its next one.
- A retry older than the producer's last five batches is compared with the log. It gets `DUPLICATE_SEQUENCE_NUMBER`, which is success without an offset,
  or is unverifiable if retention or compaction has removed any of its records. Java and librdkafka never reuse a sequence, so theirs succeeds then too, unless the producer
  has since skipped one, or the log may have a loss before it: from a recovery, or among records from before `finalize-upgrade`. After a read error, at a gap, or after half of the request's timeout,
  it gets `NOT_ENOUGH_REPLICAS`, and the next retry continues the search.
- Different records at one of those five sequences, as franz-go 1.20 sends after a cancellation, get `NOT_ENOUGH_REPLICAS`, and their retry on that connection
  is written. Kafka may silently drop them. A retry with other batch boundaries gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- That comparison includes timestamps only for [clients](../docs/clients.md#recognized-clients) that repeat them in a retry: Java, librdkafka, and franz-go before 1.22.2.
  An application that sends its own batches through those must repeat them too.

- OffsetFetch returns leader epoch -1 if the committed epoch exceeds the partition's. It may be from a deleted topic of that name, and Java would then ignore all Metadata.
- Only [recognized clients](../docs/clients.md#recognized-clients) with `client.rack` are sent to followers; KafkaJS reads from leaders despite `rackId`.
- A fetch session needs Fetch version 13, at least 32 partitions and free memory, and ends with its connection. Otherwise the client sends full fetches.
- Compaction can empty the end of a log. A fetch there returns a batch without records, and KafkaJS and kafka-go show a lag until the next record.
- Compaction splits a compressed batch that would grow, so that consumers' size limits hold. Only a single record, or a batch up to 1 KiB, can grow.
- A consumer group's first rebalance waits 0.5 s. A static member that returns with other topics starts a rebalance, so that they get a consumer. So does a static leader that has returned, or whose coordinator has changed, once no member has the last partition of a subscribed topic.

A batch stays as sent if it would exceed 960 KiB or `max.message.bytes`, or while memory is short.

Retention deletes only from segments, so the newest records of a quiet partition can stay for about 30 s, even with a shorter `retention.ms`.
A node writes 100 such partitions per second, so 5,000 that are due at once take up to 50 s more. A topic with `max.compaction.lag.ms` does not wait for others.

## HTTP

Sequences are stored per partition. After a topic gains partitions, requests by key also cover the key's previous partitions, which must have
a leader at the producer's first append, and again after `group recover metadata`. A node that has not learned of the new partitions answers 503 `stale_partition_count`.
So does a node whose old settings admit a batch that the leader refuses. A 400 or 413 by a topic's settings becomes 503 on a node that may have missed a change.

- Name the producers' `partitioner`: `murmur2` for the Java client, franz-go and pacelog, or `crc32` for librdkafka. With another one, give `partition` (`--group`) instead.
  The lookup reads where that partitioner puts the key, for every partition count that the topic has had, and needs all of those partitions. Without either parameter, it reads those of both.

- A version stays valid until a command names the same topic, user (with its grants), node, or the cluster settings, even without an effect. A newer `ETag` alone does not show that.
  An outdated version gets 412 `version_mismatch`, and nothing is changed: read again and repeat. A restore, a recovery of `metadata`, or thousands of other changes outdate every version, and a topic's deletion that of the settings.

## Logins

- Every node checks its own copy of the users, so a running node admits logins while the metadata group is down.
  A new user or right succeeds once every reachable node applies it.
- While a node knows no metadata leader and another node is silent, it resets a failed Kafka login, and answers a missing right with a retriable error.
- A starting node admits no login until a metadata leader has confirmed its copy. Meanwhile it resets Kafka connections, and answers HTTP with 503.
  After 3 s without a leader, it serves `/metrics`, the dashboard, the status and `group recover` to the admin certificate, but to no password. It checks the certificate by the newest copy among its running peers.

A user who is created again after a reset keeps its producer IDs. A recovery's reset completes even if the command is interrupted, and its nodes admit no login until then.
A restore finishes only once every node has confirmed its reset. To reset a cluster that is already restored, run `user revoke-all`.
