# Every change of each release

[CHANGELOG.md](../CHANGELOG.md) has what users gain and what they must do. This is the long form, with the upgrade steps that applied only between builds that no longer run together.
Each fix has [its own file](bugs/README.md).

## 0.5.0

### Changed

- [Transactions](../docs/transactions.md), and so exactly-once Streams and Flink, work after `finalize-upgrade`. HTTP reads and `consume` show committed records; see `isolation` and `--uncommitted`.
- A node can use [several disks](../docs/deployment.md#several-disks): repeat `--data-dir`, on an existing node after `finalize-upgrade`. Such a node cannot return to 0.4.0.
- Background I/O is scheduled by [measured device time](../docs/architecture.md#pacing), so a catch-up keeps slow disks busy and starts at full speed on fast ones. Beside compaction or a backfill, the median latency on a slow disk is higher.
- A busy node runs its replicas on [several cores](../docs/architecture.md#shards), also for existing topics and without a setting. `pacelog_loop_busy_seconds_total` and `pacelog_loop_parallel_seconds_total` show what remains serial.
- On x86-64 processors with AVX2, compressing JSON records takes 20 to 25% less CPU time for most streams, with the same stored bytes. `pacelog bench` needs less CPU at high rates.
- From about 3,000 appends/s per node, appends take about 2 ms longer and use less CPU, unless most clients wait for each answer before their next append. A lower `latency.target` shortens that delay.
- Kafka 4 consumers can use [`group.protocol=consumer`](../docs/consumer-groups.md) after `finalize-upgrade`, and a running consumer group can migrate to it and back.
  Its assignors use `client.rack`, and `group.consumer.session.timeout.ms` sets its session timeout.
- Produce 13, OffsetCommit and OffsetFetch 10, TxnOffsetCommit 6 and ApiVersions 5 are served. A program that builds its own Produce request and lets
  its client choose the version must set the topic ID, or limit the version to 12.
- After `finalize-upgrade`, an uncompressed batch of 88 KiB to 2 MiB is compressed once, by its leader. For JSON that more than halves its CPU time, and peers and WALs get under a tenth of its bytes.
  A producer that waits for each answer sends about a fifth less on a fast network. A batch of 100 kB takes about a quarter more space on disk, and one of 250 kB about 7%.
- Large batches of encrypted or compressed data are stored as they are, and replayed without a copy in the server's memory. Their appends take 10 to 40% less CPU time.
- An HTTP read with a small `limit` no longer reads 1 MiB of records, and takes at most a third of the CPU time.
- Fetch sessions keep the idle partitions of a large consumer out of its requests and responses, and out of most of the node's reads.
- After `finalize-upgrade`, [idle partitions](../docs/architecture.md#idle-replicas) send no heartbeats and take almost no CPU. A node may hold 25,000 replicas instead of 5,000.
- Creating a large topic on racks of many servers is faster: placing 48,000 partitions on 200 servers in three racks takes about 2 s, and used to time out.
- Describing a consumer group or its offsets needs the `describe` right on it, and deleting them `delete`. `consume` includes both.
- The default `memory-limit` is three quarters of the cgroup's limit, or a quarter of the machine's memory, up to 4 GiB. Set `512MiB` to keep the previous one. A larger limit no longer lengthens the WAL.
  The heap no longer grows to five times its live size.
- A burst beyond the disk's bandwidth drains sooner, and appends no longer stall while the WAL adds files. A node that its host delays no longer throttles its clients beside an idle disk.
- Under a lasting overload, Produce responses carry a [throttle time](../docs/concepts.md#admission), and retries are served oldest first.
- The [number of connections](../docs/reference/configuration.md#limits) follows `memory-limit` and the limit on open files. With an explicit `memory-limit`, allow 48 KiB for each Kafka connection with TLS.
- A new ACL has a [type and a pattern](../docs/security.md#users-and-rights): it names a topic or a consumer group, literally or as a prefix.
- [Kafka's admin tools](../docs/kafka-administration.md) manage ACLs, SCRAM credentials, replica assignments, elections and features. ACLs can deny, and can name each of Kafka's operations, a transactional ID or the cluster.
  With a secured source cluster, MirrorMaker now copies ACLs unless `sync.topic.acls.enabled=false`.
- A deleted topic can be [undeleted](../docs/operations.md#undo-a-deletion) for a day, and `backup restore --topic` loads one topic into a running cluster.
- Users can [log in by a client certificate or an OAuth token](../docs/security.md#logins-by-certificate-or-token), over Kafka and HTTP. `user register` creates users without a password.
- [Quotas](../docs/kafka-administration.md#quotas) limit the produced and fetched bytes per user and client ID, over Kafka and HTTP.
- [A Dockerfile, a compose file and a Helm chart](../docs/kubernetes.md), and the package's `pacelog-proxy.service`, deploy pacelog with its proxy.
  A node can have [a second Kafka listener](../docs/deployment.md#a-second-kafka-listener), and a port can be written as `19000+id`.
- `pacelog get` and `GET /v1/topics/TOPIC/latest` return [the latest value of a key](../docs/http-api.md#get-the-latest-value-of-a-key).
- Each node writes an [audit log](../docs/security.md#the-audit-log) of changes, failed logins and denials, to its log or to the file `audit-log`.
- The cluster setting `auto.create.topics.enable` lets Kafka clients create topics by using them. It is off by default.
- Replicas are [placed by disk size](../docs/concepts.md#placement). Small replicas move up to 32 times as fast, and a move replaces a receiver that fills.
- A replay of many quiet partitions no longer fills a slow link with one response, and the copies of such partitions no longer form long WAL writes. Both raised the p99 to over 100 ms.
- A catch-up no longer slows to a few MB/s on hosts whose jitter or CPU steal makes the load miss `latency.target` by itself. On a disk with time to spare, each replica is in step once its own gap is filled.
- Catch-up is faster. A returning node writes live records once with any number of producers and at any round trip (after `finalize-upgrade`), one large gap
  is fetched from several sources, and groups share their segment syncs. The flush is [deferred](../docs/concepts.md#deferred-flush) only while work waits for the disk.
- A node that stalls repeatedly, or loses packets toward its peers or producers, [gives up its groups](../docs/concepts.md#leader-changes), with the new reason `latency`.
- While a replica is down, a leader keeps its throughput if the remaining follower is short of processor time. If that follower's disk is saturated instead, quiet partitions on it wait up to twice as long.
- A leader that is short of processor time keeps committing while thousands of producers time out and reconnect. It [delays new connections](../docs/concepts.md#admission) meanwhile,
  and a group that it does not serve at all moves without waiting for its minute. Leaders are spread evenly after a restart of all nodes.
- Leaders are balanced by traffic and by count separately. The topic setting [`leader.rack`](../docs/concepts.md#preferred-leaders) names a preferred rack.
- `user revoke-all` deletes every user and ACL, and revokes the older admin certificates.
- A candidate requests votes while it syncs its own, so an election waits for one disk write instead of two in a row.
- Terms after a recovery no longer come from the clock.
- A consumer group member that still holds a deleted topic's partitions [joins again](../docs/clients.md#when-a-topic-is-deleted-and-created-again) when that topic is recreated.
- `group recover` exports every intact record that it omits, and `group append-displaced` appends [such records](../docs/recovery.md#displaced-records) again, once.
- Commands and offset commits no longer wait for a delayed close of their connection. A request that timed out has an [unknown outcome](../docs/guarantees.md#commands-and-offset-commits-that-time-out): an unanswered commit can replace a later one, as in Kafka.
- Metadata names the leader of the metadata group as the controller.

### Fixed

- A node that was restored from a snapshot of a full disk was accepted after 128 restarts, and could form a majority without acknowledged records.
- Appends that were spread over many thousands of partitions, or over a few thousand on a slow disk, could fill the WAL until almost all were refused. Such a node's WAL is now longer, by up to 48 KiB per replica.
- While a rack is down, a saturated disk no longer slows the partitions that have no replica on it.
- A node that had started once without its volume quarantined that volume when it returned, and a group with its majority on such nodes needed `group recover`.
- A node whose groups could not commit could rewrite their entries to its WAL without end. A segment file stayed until the next restart if both its first write and its removal had failed.
- A node that returned from a recovery which no other node had seen could displace later appends, shorten a retention, share a group ID with another topic, or write a retry twice.
- A recovery from damaged WALs could delete intact acknowledged records, keep replaced or abandoned ones, or forget named producers, without a refusal.
- A delayed command could delete records after a later one had succeeded, if its connection's close was lost or its HTTP/2 stream was reset. So could a delayed compaction or DeleteRecords. Commands that waited through an election got 503 after unrelated ones.
- The status was unhealthy while replicas moved to a node, although no group lacked a voter. It now also warns of certificates that expire within 30 days.
- A certificate or key after a byte order mark, or in UTF-16, was ignored. So was a damaged PEM block, which is now an error.
- `pacelog dev` has `--kafka-port`, `--peer-port` and `--http-port`.
- A `max.message.bytes` above 4 MiB was shown as if it applied.
- An asynchronous offset commit was skipped if its consumer closed at once.
- A revocation succeeded while a cut-off node still admitted the user, and a restarted node admitted revoked users while its peers refused connections.
- A waiting fetch or HTTP read, or an unfinished upload, outlasted the removal of its right.
- A repeated flag, or a repeated member of an admin request's JSON body, silently kept its last value.
- A Kafka request that names a topic twice to create, grow, configure or delete it gets `INVALID_REQUEST` for that topic. JoinGroup reports an invalid group ID before other errors.
- A majority that was stopped or behind a rejecting firewall during a topic's deletion could acknowledge appends that were then deleted.
- A sole seed with an empty disk, or two processes with the first seed's node ID, could found a second cluster.
- A running consumer skipped records of a recreated topic, or read none.
- Replicas could keep different values after a change from the compact to the delete policy.
- A refused batch names its invalid records, in Kafka's `record_errors` and over HTTP. Clients reported all of its records as invalid.
- After a recovery without a WAL, the retry of a Kafka batch that compaction had removed or split was written again. Java's retry after a hung leader is acknowledged although its batch has been deleted.
- A retry that could not be verified was acknowledged, written again, called invalid, or repeated without end. A custom client that resembled franz-go could store a retry twice.
- With `producer.expiry` under a day, a new producer's second batch could overtake its first.
- An HTTP producer of a grown topic could get 409 `sequence_too_old` for an unanswered append after an eviction, a checkpoint or a restart. That remains possible for one that is unanswered during `finalize-upgrade`.
- A zeroed header of a new segment raised no alert, and a recovery without a WAL counted expired offsets as lost. Both fixes need `finalize-upgrade`.

## 0.4.0

This release fixes bugs, many of them only once every node runs it.

### Upgrade

Restart the nodes one by one with the new binary, using this release's `pacelog cluster rolling-restart`. While an older node leads the metadata group,
it refuses to start during `maintenance`. Then run `pacelog cluster finalize-upgrade`, which sets cluster version 4. Until then a node can
[return to its previous release](../docs/operations.md#roll-back-an-upgrade), and the fixes marked * are incomplete. From 0.2.0, also follow the steps of 0.3.0.

For operators:

- Install the new `alerts.yml`, which adds `PacelogGroupsOffline` and `PacelogClusterDown`.
- Run `cluster proxy-config` again, and restart HAProxy once instead of reloading it.
- Run `backup verify` on existing backups. It and `restore` now exit with 1 if a backup lacks its oldest records; `restore` first restores the rest.
- At cluster version 4, a node that holds a grown topic cannot return to an earlier build of 0.4.0.
- Restore with this release's command line. That of an earlier build of 0.4.0 waits without end if the backup has a cancelled compaction.
- `backup create` fails, and keeps the previous backup, if retention outruns it or the backup holds records that a recovery has lost.
  After such a recovery, use a new directory or pass `--discard-lost-records` once.
- `group recover` needs `--abandon-nodes` for every unreachable node that may hold a replica, and `--stale-copies` if a copy could bring deleted keys back. `--dry-run` shows both.
- Adopt or delete a node's forgotten groups before `node decommission`.
- Tombstones that are waiting for their purge wait for `delete.retention.ms` again after the upgrade.
- While any node runs an earlier build of 0.4.0, recreate no topic during a partition, because consumers could get the deleted topic's offsets.
  A change from `compact` to `delete` reports an unknown outcome until those nodes are upgraded.
- A node of an earlier release fetches producer files from upgraded nodes about a second per group more slowly.
- `topic delete` is refused while a majority of one of the topic's groups is unreachable but may be running. Reconnect or decommission those nodes, or recover the group.
  A deleted topic's name stays reserved while a group of `__consumer_offsets` has no majority.
- Use `cert revoke` instead of setting `admin.certificates.valid.from` to a time within the last hour.
- `finalize-upgrade` is refused while a member's disk is full, failed or stalled. Repair or decommission that node.
  It exits with 1 if a node of an earlier release answers, which finalizes only that release.
- `backup create` writes the backup but exits with 1 while it lacks groups that a recovery of `metadata` forgot, or after such a recovery while a node is unreachable. Adopt or delete those groups, and start or decommission that node.

For scripts and clients:

- Add `--force` to `topic alter --replicas 1`.
- Repeat a topic change that reports an unknown outcome. That now also happens while a compaction by the previous settings runs, or if groups are added while one has no leader.
- `consume` exits with 1 if records were deleted before it read them. It still prints the rest.
- `user import` refuses rows that look like a header, title or total, passwords such as `#N/A` or `NULL`, and a file without a header whose first column looks like passwords. Start a CSV file with `name,password`, and use JSON Lines for a row without digits such as `bob,wonderland`.
  `--new-password-file` must hold one line of UTF-8 without surrounding spaces.
- The admin API refuses unknown or repeated query parameters, and an ACL without `topic_prefix` (send `""`). Keep the connection open in both directions until a change is answered.
- HTTP answers 503 instead of 401, 403 and 404 while the metadata group is down, and 429 beyond 4,096 tails and long polls per node.
- After `finalize-upgrade`, a tail's event IDs are `OFFSET@TOPIC_ID` for requests with `Accept: text/event-stream`. Take the offset from the record's `offset` instead.
  Earlier builds of 0.4.0 answer such an ID with 400.
- Commit synchronously before closing a consumer that uses `assign()`. An unanswered commit can be skipped if another connection has committed that partition.
- DeleteGroups needs `consume` on every topic of the group's offsets. A consumer group without members or offsets is deleted after about a minute.
- A custom Kafka producer must expect [two new answers](../docs/kafka-compatibility.md#differences-from-kafka): `REQUEST_TIMED_OUT` for a retry that cannot be compared, and a final error for a lasting sequence gap.
  If it sends its own batches through franz-go, or with leader epoch -1 in Produce version 9 or later, it must repeat their timestamps in a retry.
- KafkaJS consumers read from leaders despite `rackId`, because they stalled when their follower failed. Allow for the traffic between racks.
  During the upgrade, they can stay for 5 minutes on a replica that an older node named. A custom client must send ApiVersions in a version other than 2, or Fetch version 12 or later, to be sent to a follower.
- `node safe-to-stop`, `drain` and `undrain` refuse a repeated `--rack`, of which they used only the last.

### Fixed

Lost or resurrected records:

- New records at a used Kafka sequence are no longer acknowledged as a retry, nor is the retry of an append that a recovery gave up.*
- A delayed or abandoned command no longer undoes a later one, nor a leader with an old catalog a move.* An older retention setting deletes nothing after `group recover metadata`.
- Compaction by the previous settings ends before a change succeeds.* One that the delete policy has cancelled does not resume with the compact policy. AlterConfigs keeps the policy that `compaction.retain.bytes` implies.
- One wrong clock no longer deletes a single replica's records at startup, expires consumer offsets early, or stops retention.
- A moved data directory survives a power loss. A restored one no longer leads alone, or votes while a longer log answers.
- `group recover` keeps the replicas that it displaces (`group print-displaced`), also repeatedly, and refuses a group with a live leader. It reads a WAL without its manifest or with bad sectors, drops records that a lost leader had replaced, and handles moving groups and those without a copy.
  It takes no deposed leader's uncommitted records for committed after damage to a WAL, and names the kept offsets whose commit no survivor has recorded.
- Backups no longer miss records after a recovery, copy another cluster, or hang on a paused node. A restore keeps all live keys and consumer positions, and waits until every voter has synced.
- Deleted keys no longer return after a restart or a lost segment. `max.compaction.lag.ms` also covers retained WAL files and segments below the log start.
- Closing an `acks=0` connection discards nothing that has arrived, nor does a request after a dropped batch or a refused Metadata request. A transfer that is ended for being slow drops and counts only its own records.
- `retention.bytes` deletes no live key on a leader that has not compacted yet, or after a restore. Neither a leader change,* a slow clock nor a restore purges tombstones early.
- A restored consumer starts at the log start of a partition that it had not committed.
- A topic is not deleted while a majority behind a partition may still acknowledge appends.
- A node that returns from a recovery which no other node saw no longer displaces the appends after a later one. Recoveries are ordered by time, so terms and leader epochs after one are large.
- A backup saves the topic settings that a recovery of `metadata` lost, so its restore keeps the records that they protect.
- Two recoveries of `metadata` that know nothing of each other assign different group IDs, so no topic serves another's records.
  When the abandoned one's node returns, its settings outrank no later change, a longer retention that it had set stays in effect, and its groups are listed as forgotten.
- An event from franz-go 1.22.0 or 1.22.1 that equals a cancelled one is written. No Kafka resend overtakes a batch that the same node refused.
- A repeated recovery from a damaged WAL puts no abandoned node's records at the offsets of acknowledged ones, and one damaged write of an election costs no records before it.
  `group recover` prefers the segments of a node that lost its WAL to a deposed leader's uncommitted records.
- `group recover` keeps the segments of a survivor without a WAL in a group that was recovered or restored before, and replaces none of their records by uncommitted ones. For `metadata`, it picks the longest of the other copies if the longest has a gap.
- A repeated `group recover` still finds the segments of a quarantined copy whose WAL an earlier attempt has read.
- `group recover` finds the quarantined segments that an unfinished attempt under 0.3.0 had hidden.
- `group recover metadata` does not choose a catalog that has lost the end of its compacted segments.
- A command or a static member's first join does not run if TCP retransmits it after its client has closed the connection. Each waits two round trips plus 5 ms, at most 250 ms, for that close.

Wrong answers and access:

- A node without a link to the metadata leader gets topics, users and revocations from any peer. The metadata leader authorizes each command again, and a revocation closes shared HTTP/2 connections and waits for a node whose link has just broken.
- An HTTP node without a replica refuses no append by outdated settings, and the leader checks the size and keys of forwarded appends.
- No node calls an existing topic unknown, or serves a deleted topic's consumer offsets for its successor.
- A follower behind a slow link, or of a former leader, refuses reads and fails `/readyz`. Consumers with `client.rack` return to the leader.
- Retries are recognized by a leader that has just restarted, and after a topic's settings would refuse them, a key returns to a partition, a user is created again, or a recovery loses producer files or the WAL.
  An oversized batch no longer makes Java store the previous one twice.
- A commit with leader epoch 0 no longer rewinds Java consumers. kafka-go neither rereads nor spins at a compacted end. `offset=start` gets no 416.
- `consume --json | produce --format records` [copies a topic](../docs/backup.md#copy-a-topic) exactly. `consume` follows added groups, and omits no key during a compaction.
- A filtered `consume` and a reconnecting `EventSource`* fail instead of skipping a recreated topic's first records; pages have a `topic_id`. A filtered `consume` reports deletions in groups that it has not reached.
- A producer's lookup names no append that a recovery gave up,* and resending one in a grown topic crashes no node. A repeated `backup restore` refuses other flags. `produce` sends uncompressed batches, which take less disk space, and gzip on a link under about 45 Mbit/s.
- A node that cannot fill a gap in the catalog refuses logins instead of accepting revoked users.
- `node safe-to-stop` and `node drain` allow for broken links, full disks and old catalogs, and the former for voters that are shutting down. A second rolling restart is refused, and no rack gains a majority during a move or repair.
- `cluster status` reports a store that does not open or keeps being damaged, and `node decommission` a lost range. `pacelog_leader_changes_total` has every reason from the start.
- The dashboard and `topic describe` show no outdated figure as current. Alerts cover the authority's expiry, damaged segment headers and `acks=0` records that a stop drops; three false alerts are gone.
- `group recover` rebuilds all Kafka producers of a log; idempotent appends get retriable errors until it has. No retry is written twice after a second recovery, one from a WAL whose damage hides an election, or the restore of a backup that overlapped a compaction.
- A node that may be cut off from the metadata leader, or has just resumed, gives Kafka and HTTP clients a retriable error instead of a final denial. Meanwhile a forbidden topic looks like an offline one.
- The compaction lags hold while one node is stopped and another has a wrong clock. A new leader counts the age of records that a fast clock dated from when it received them.
- OffsetCommit, OffsetDelete and DeleteGroups for one offset take effect in the order in which the coordinator read them. DeleteGroups answers `NON_EMPTY_GROUP` for a group with a later commit. The unanswered commits of a closed connection undo no later commit or deletion, once the close has reached the node.
- A node that cannot store a new cluster version counts as down until it can. Alerts fire for running nodes without a cluster, as on empty mount points.
- OffsetFetch does not answer -1 for a committed partition while the right on its topic is granted, or while the coordinator learns that a restored topic was recreated.
- A replica that missed a compaction finishes it after a restart under the delete policy.*
- A node that missed a topic change no longer maps the keys of HTTP appends by the old partition count, or admits them by the old timestamp settings. Such an append waits for the node's catalog.
- After `group recover metadata` has forgotten a topic's growth, a reconnecting node does not make a partition refuse keyed HTTP appends, and repeating the growth duplicates no named retry.
- Rotating one's own password prints the new one. `user create` and `user rotate` also print a generated password whose outcome is unknown (`"is_outcome_unknown": true` with `--json`), and exit with 1.
- A consumer group whose static leader restarted before or after a topic grew reads the added partitions.
- A `user import` of over 500 users can replace its caller's password. `rolling-restart` keeps a drain or undrain that an operator makes before that node's step.
- A named retry is written once after a recovery from a replica that was just rebuilt, and through a reconnecting node that missed `group recover metadata`.
- An unanswered named append to a grown topic gets no `sequence_too_old` after a further growth and a restart*, or after an election and `group recover metadata`.
- A deposed coordinator answers `NOT_COORDINATOR` instead of fencing or otherwise refusing a member.
- An OffsetCommit that conflicts with another connection's change waits for a delayed close, so that a retransmitted commit does not replace a later one.

Stalls:

- A group whose appends fail for 5 s moves to a voter that may do better. Slow disks and reads, long queues on links and short pauses no longer cause repeated elections, nor do disks that fail together.
- One broken link no longer hides a leader before an upgrade from 0.2.0 is finalized.
- A voter that missed a membership change votes again. A node behind a firewall that drops inbound peer connections catches up.
- Nodes that started once on empty mount points resume when their volumes return, if none of their groups had a leader meanwhile. A rollback during `maintenance` blocks no later rolling restart, which also waits up to 15 s for moving replicas and a brief overload.
- Backup and restore work while one link is broken, and `restore --set cleanup.policy=delete` finishes.
- With full disks, acknowledged records stay readable, and replicas still compact, apply retention and learn of deleted topics.
- Bad sectors in any file are repaired from peers, as is a range whose read hangs. A follower abandons a compaction whose read hangs for a minute, a leader that cannot hand over does so later, and one that cannot write is reported. Wrong estimates of garbage no longer block appends or compaction.
- Backfill pauses while a node's commits are near `latency.target`, so catch-up on slow disks can take three times as long. A brief backlog starts no deferred flush.
- A slow peer link changes no leader while it delivers a frame every 20 s. Balancing skips a follower whose round trip exceeds 250 ms. A steady load does not wait for admission when commits pause briefly.
- Compaction no longer postpones a short `retention.ms`, and checkpoints no longer grow with every election.
- Catch-up keeps its cap with large records and producer files, and passes a range that no replica has.
- Producers continue after an oversized message, a recreated topic or a cluster that is founded anew. Idle groups no longer push active producers out of memory.
- Large rebalances no longer deadlock, and a long outage fences no static librdkafka consumer. Static members and librdkafka's offset fetch survive a change of coordinator, and Kafka Streams and aiokafka a partition. A cut-off minority gives new users no fatal error.
- While the metadata group is down, an offline topic no longer keeps librdkafka, aiokafka or kafka-go from their other topics.
- Idle tails, forwarded HTTP traffic and appends to a leaderless group no longer delay other topics. Slow HTTP transfers finish, and a tail ends when its topic is recreated.
- The proxy leaves a cut-off rack, and keeps a node that is at its memory or connection limit.
- MirrorMaker copies topics that set `compaction.retain.bytes`. Fast producers of large batches, timestamp searches and large offset metadata stay within `memory-limit`.
- Large batches no longer make a nearly full node collect garbage continuously, and validating gzip, LZ4 or zstd no longer takes 32 MiB.
- A returning node no longer makes its sources flush all groups at once, and a backfill no longer uses up a small disk's reserve.
- A full leader serves backups and timestamp searches in its gap from other replicas. Peers repair a replica that has no readable sector at startup, after two minutes.
- A slow link to the metadata leader stops neither retention nor compaction. Leadership does not go to a node that reaches no majority.
- KafkaJS, kafka-python and aiokafka consumers with a rack survive the failure and return of their follower, and a Java consumer group a recreated topic.
- A named retry is acknowledged on a slow disk, and a command that waits through a change of the metadata leader is not refused because of other topics.
- `produce` and `consume` make progress over slow links, where a moving transfer extends `--timeout`. `node decommission` does not fail at a node with an outdated catalog, and its `--cancel` no longer brings back the drain of an aborted rolling restart.
- aiokafka retries an OffsetFetch at a coordinator that may have missed a new right.
- `backup restore` names a follower with a full disk after `--timeout`. The status and `node decommission` advise no `group recover` for a group that is being restored.
- A topic can be deleted just after one link has broken, and a node behind a slow link to the metadata leader can confirm its catalog.
- A catch-up of large batches from slow disks does not stall, and its timed-out requests delay no other group. Nor does a hung read of a producer file.
- A restart of many static consumers stays within `memory-limit`. A consumer that joins a full group retries until each member has sent a heartbeat, so that crashed ones can expire first. A static member's abandoned JoinGroup does not fence its retry.
- A restore finishes over a slow uplink, and the state file of `rolling-restart` survives a power loss.
- CreatePartitions, AlterConfigs, IncrementalAlterConfigs and DeleteTopics change up to 16 topics of a request at once, in any order, so large requests do not time out.
- Lowering a replica count keeps the replicas that are in step and have disk space. A move waits if it would make a group that accepts appends depend on a full disk.
- The proxy's checks tolerate a saturated link with a queue of 200 ms.
- Under overload, a Produce request that has waited beyond its timeout is discarded if its client has closed the connection, so it holds no memory that its retry needs.
- New topics, repairs and balancing avoid nodes with a full or failed disk, and added servers take replicas from them. A stream of admin commands delays no replica moves, and a full command queue fails no accepted topic deletion.
- A node streams users and ACLs to `backup create`, and so stays within `memory-limit`.
- A recovery from compacted segments whose last span is damaged leaves the partition readable. A bad sector in a quarantined copy fails only the first attempt of `group recover`.
- A partition that refused keyed HTTP appends after a forgotten growth repairs itself.
- `backup restore` skips a full node that is being decommissioned, and fails instead of waiting for a failed disk or a missing replacement.

## 0.3.0

### Upgrade

Restart the nodes one by one with the new binary, then run `pacelog cluster finalize-upgrade`. Until then a node can
[return to 0.2.0](../docs/operations.md#roll-back-an-upgrade), and the changes marked * are off. From 0.1.0, upgrade to 0.2.0 first, or stop all nodes.

- Allow disk space for twice a compacted topic's live data besides `compaction.retain.bytes`, or set `max.compaction.lag.ms`:
  a large snapshot is now compacted only once a third of it is garbage. `wal/` can hold gigabytes after a burst.
- Give quiet partitions their own producer. Under overload, they now wait for busy ones on the same connection.
- A named producer that relied on `named.producer.expiry` to start again at a lower sequence must raise its epoch.
- Change passwords with `user rotate`: `user revoke` now releases the user's HTTP producer IDs.*
- For topic and consumer lag metrics, give the scraping user the `consume` right on the empty prefix.
- Build the lab and the simulator from `test/cmd/`.

### New

- JSON and protobuf are stored and backfilled as columns, without a schema. That typically halves the space, and can take more CPU.*
- Small batches are compressed for replication and the WAL,* and a congested disk [writes incompressible batches once](../docs/concepts.md#deferred-flush).*
- Under overload, Kafka appends wait in a fair queue instead of being refused after 1 s.
- Catch-up is faster at peak traffic and on slow disks. A node with a damaged WAL fetches only what differs.*
- Busy servers use more cores, and large clusters send fewer heartbeats.*
- Replicas are [placed by traffic and size](../docs/concepts.md#placement), and a leader with a degraded link gives up its groups.*
- `pacelog backup` takes and restores online, incremental backups.
- Clients leave a failed node sooner, and `pacelog cluster proxy-config` sets up HAProxy for power losses.
  With librdkafka or sarama producers, a stop or drain spreads its transfers over 7 s.
- MirrorMaker 2 and Kafka Streams work with their defaults. Kafka's topic settings, DescribeLogDirs and zstd levels 21 and 22* are accepted.
  A replication factor of 2 or 4 is rounded up.
- HTTP appends accept gzip and slow uploads. HTTP reads and `pacelog consume` filter by key and time; `--json` adds `timestamp_ms`.
- `pacelog consumer-group`, the dashboard and an alert show consumer lag. `pacelog cluster status` reports failing appends and configuration mistakes.
- The `cluster-id` setting keeps a wiped seed from founding a second cluster.
- `pacelog bench --payload file:PATH` sends your own records. The Debian package has its dependencies' licence notices.

### Fixed

- A late retry is no longer written twice: idle producers move to disk, and `producers.max.per.group` only bounds memory.*
- New records at one of a Kafka producer's last five sequences are no longer acknowledged as a retry.* Producers continue after their topic is recreated or recovered.
- A revocation succeeds only once every node that is in step has stored it. Repeating an unconfirmed topic deletion no longer answers "not found".
- Quarantined data stays until a majority holds every record. A node that cannot replay an intact WAL refuses to start.
- A removed replica no longer serves local reads, or backfill that could bring a deleted key back.
- `pacelog group recover` keeps what any survivor has, and closes gaps that no replica can fill. It waits for every running node that `--abandon-nodes` does not name.
- `/readyz`, `node safe-to-stop` and rolling restarts no longer count lost or backfilling replicas.
- Decompression and unread responses count against `--memory-limit`. Slow uploads no longer block appends, nor a stalled disk reads.
- Compaction keeps batches compressed, and no longer makes KafkaJS and kafka-go spin. ListOffsets finds the largest timestamp after DeleteRecords.
- A node with an old catalog no longer answers 404 for a new topic, or refuses appends by old settings.
- One broken link no longer hides a leader, and nodes that stop sharing a group no longer take each other for down.
- Shorter retention frees a full disk during a catch-up, and compaction works under an exceeded quota. A full disk changes a leader at most once a minute.
- Bad sectors are repaired when read. The scrubber resumes after a restart, and covers a node in a week.
- A blocked log pipe or SIGHUP no longer stops a node, and nodes on a starved host still connect.

## 0.2.0

- A data directory that was restored from a file-level copy no longer loses acknowledged records. Replicas that have committed different records stop and say so.
- Outdated settings and one wrong clock no longer delete data early, and a deleted topic acknowledges no further append.
- A named HTTP producer's retry is written at most once even when the topic gains groups.
- `pacelog group recover` combines all survivors, and `pacelog group forgotten` handles topics that a recovered catalog has lost.
- `pacelog cert revoke` revokes admin certificates. A restarted node admits logins only once it knows the current revocations.
- Topics that got one replica by default grow to three with the cluster.
- Producer tables and followers' uncompacted logs are bounded, and a full follower can free its disk.
- Appends, catch-up and failover are faster. franz-go and sarama no longer fail records after several kinds of node failure.

### Upgrade steps

- The first start raises the data directory to format 2, which 0.1.0 refuses. There is no downgrade.
- A node whose data directory was moved by copying now needs all voters of each of its groups to be up once.
- Finish the upgrade before `pacelog group recover`.
- Do not add groups to a topic, or change its settings or a producer expiry, until every node is upgraded. Upgraded
  nodes refuse to add groups meanwhile.
- Deleting a topic now reports an unknown outcome while a majority of one of its groups is unreachable. The topic is deleted,
  and its name stays reserved until those nodes are back or decommissioned.
- Changing those settings now fails with an unknown outcome while an affected group has no leader. Repeat the command.
- After a topic gains groups, a named producer that appends by key must continue above its last sequence in the key's
  previous partition, or raise its epoch.
- A node with more than about 440,000 producers in all its replicas needs a higher `--memory-limit` to admit new ones.
- A topic that 0.1.0 created with one replica, other than `__consumer_offsets`, still needs `topic alter --replicas 3`.
