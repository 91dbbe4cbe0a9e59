# Journal

One file per design decision: the problem, the options with their measurements, and what failed. One file per [bug](bugs/README.md): who found it, its cause, its fix and its test.
An entry describes the code of its time; [the manual](../README.md#documentation) describes the present.

## Replication and recovery

- [event-loop](event-loop.md): One event loop per node; consensus covers only the log's tail, and history moves by offset.
- [shards](shards.md): Per-group work runs in parallel phases over one WAL, and why not a WAL per shard.
- [dense-servers](dense-servers.md): Fewer segment syncs and a pipelined loop, for 584 busy replicas per server.
- [append-cost](append-cost.md): Assembly for the codecs, and where the rest of an append's processor time goes.
- [assembly-removal](assembly-removal.md): What removing that assembly cost.
- [cycle-length](cycle-length.md): A busy loop runs all tasks of a cycle before its shards, and no helper spins.
- [serial-loop](serial-loop.md): The account of a saturated loop, and what shortened a commit.
- [small-nodes](small-nodes.md): A node with one core starts no pipeline.
- [elections](elections.md): Liveness per pair of nodes, membership changes, and nodes that lose their disks.
- [vote-requests](vote-requests.md): A candidate requests votes while it syncs its own.
- [transport](transport.md): The connections between nodes, and their lanes.
- [indirect-routes](indirect-routes.md): Clients still find a leader when one peer link is broken.
- [copies](copies.md): How a copied or restored data directory is kept from voting wrongly.
- [stale-copies](stale-copies.md): Removed replicas serve nothing, and a durable majority has one definition.
- [recovery](recovery.md): `group recover` combines all survivors.
- [fencing](fencing.md): Recoveries have one order, and a node that missed one of `metadata` is fenced.
- [recovery-exports](recovery-exports.md): A recovery exports what it omits, and refuses ambiguity.
- [founding](founding.md): Who may found a cluster.
- [repair](repair.md): A rebuilt replica reuses the quarantined segments that a member confirms.
- [control-plane](control-plane.md): The catalog is a compacted log that every node holds.
- [catalog-lag](catalog-lag.md): Which decisions are unsafe on an old catalog, and how they are made instead.
- [catalog-uses](catalog-uses.md): Each package's use of the node's own catalog, and what guards it.
- [cluster-version](cluster-version.md): One version gates every format, so that an upgrade can be rolled back.
- [oldest-peer-version](oldest-peer-version.md): Peers need cluster version 4; older clusters upgrade with all nodes stopped.
- [tagged-fields](tagged-fields.md): Version 5 replaces sentinel values by tagged fields.
- [command-versions](command-versions.md): Commands carry a version instead of waiting for a TCP close.
- [placement](placement.md): A ring bounds each node's peers, disk sizes set the shares, and one-way moves even out bytes.
- [node-split](node-split.md): The node is split into components with narrow dependencies.

## Storage

- [wal](wal.md): The WAL's layout, and how a torn write is told from damage.
- [leader-compression](leader-compression.md): One encoding of each batch for peers and WALs, and why every replica encodes its own blocks.
- [batch-copies](batch-copies.md): The copies and passes over a large batch against their limit, and what keeps appends and replays from it.
- [large-batches](large-batches.md): Where the CPU time of large batches and of replay goes, and why a leader encodes a batch that fills a block.
- [wal-compression](wal-compression.md): When the WAL is compressed, and what limits 25,000 appends/s per server.
- [segment-format](segment-format.md): Segment files hold any set of ranges, each with its own index.
- [store-marker](store-marker.md): A marker file records a store's synced files and log start.
- [block-compression](block-compression.md): The general-purpose codec of blocks.
- [columnar-blocks](columnar-blocks.md): JSON and protobuf are stored as columns, without a schema.
- [deferred-flush](deferred-flush.md): A congested disk writes once, and segments refer to the WAL.
- [shared-syncs](shared-syncs.md): The stores of many replicas share their syncs.
- [compaction](compaction.md): How key compaction rewrites segments.
- [compaction-schedule](compaction-schedule.md): A pass starts when a third of the log is garbage, and spills the keys that exceed memory.
- [irrevocable-compaction](irrevocable-compaction.md): A committed compaction point cannot be cancelled.
- [producer-tables](producer-tables.md): The memory of producer tables is bounded per node.
- [producer-store](producer-store.md): Idle producers move to sorted files instead of being forgotten.
- [several-data-directories](several-data-directories.md): One tree over several disks, and how a missing or older one is noticed.
- [full-disks](full-disks.md): What a node with a full disk does, and how it gets space back.
- [scrub](scrub.md): The scrubber keeps its position, and covers a node in a week.
- [backup](backup.md): A backup is a checkpoint and blocks, as in a catch-up.

## Catch-up and overload

- [catch-up-planning](catch-up-planning.md): The choice of source, of snapshot or entries, and of the order of gaps.
- [catch-up-pacing](catch-up-pacing.md): Backfill follows the delay of live traffic.
- [catch-up-controllers](catch-up-controllers.md): The first removals of pacing mechanisms.
- [pacing-mechanisms](pacing-mechanisms.md): One disk and one network controller, and what each of their parts is worth.
- [io-scheduler](io-scheduler.md): Background I/O shares a rate that is learned from WAL writes.
- [device-time](device-time.md): One scheduler of device time replaces that rate search.
- [catch-up-bytes](catch-up-bytes.md): A bypass without writes, when to defer, split gaps, and the cost of retention.
- [catch-up-attribution](catch-up-attribution.md): A backfill yields only to the delay that it adds, and its sources share what they see.
- [catch-up-tails](catch-up-tails.md): The start and end of a catch-up, and replays beside it.
- [catch-up-latency](catch-up-latency.md): Where the slowest appends of a catch-up wait, and why latency is spent only on work that lags.
- [fleet-catch-up-waits](fleet-catch-up-waits.md): What a catch-up waits for on busy servers.
- [wal-bypass](wal-bypass.md): A returning node writes live records once.
- [admission](admission.md): Three earlier designs of admission control.
- [fair-queueing](fair-queueing.md): One window and a fair queue replace them.
- [admission-window](admission-window.md): The window widens for delays that it does not cause.
- [backpressure](backpressure.md): A backlog waits in the clients, and its oldest retries go first.
- [burst-drain](burst-drain.md): What took a slow disk from a burst, and why its drain and the latency of quiet producers conflict.
- [host-delays](host-delays.md): Admission and the deferral judge the disk by the time that WAL writes spend there.
- [stepdown](stepdown.md): When a leader gives up its groups.
- [stepdown-by-outcome](stepdown-by-outcome.md): A leader is judged by the time in which appends would miss the target; leaders balance by traffic.
- [catch-up-diagnosis](catch-up-diagnosis.md): Why a catch-up beside compaction does not finish, by ablation, and the work that follows.
- [stepdown-flapping](stepdown-flapping.md): Equal overload moves no leader, an unfit node sheds its excess first, and loss on client links counts as misses.
- [slow-followers](slow-followers.md): The window also widens for the delays of a follower that commits need.
- [retry-storms](retry-storms.md): A starved leader reads its peers first, delays new connections, and gives up the groups that it does not serve.
- [stepdown-diagnosis](stepdown-diagnosis.md): Why a stalling leader keeps its groups, and why a burst drains slowly.
- [append-path](append-path.md): Where an append's CPU time goes, and what lowered it.
- [active-set](active-set.md): Idle replicas leave the tick, and digests replace their heartbeats.
- [aged-syncs](aged-syncs.md): Thousands of quiet replicas that are due for a sync at once.
- [many-busy-groups](many-busy-groups.md): Why appends to thousands of groups filled the WAL for good, and what their syncs cost.
- [limits-benchmark](limits-benchmark.md): Each documented limit at a tenth, at its value and past it, with a restart under load.
- [idle-cost](idle-cost.md): The CPU time of an idle node.
- [memory-limit](memory-limit.md): The default limit follows the machine, and connections have a budget.
- [garbage-collector](garbage-collector.md): The space for garbage follows the cost of collecting it.

## Clients and operators

- [kafka-front-end](kafka-front-end.md): How the Kafka protocol is served.
- [kafka-sequences](kafka-sequences.md): The answers to reused and lost sequences.
- [unverifiable-retries](unverifiable-retries.md): Each client gets a final error for a retry that cannot be verified.
- [record-errors](record-errors.md): A refused batch names its invalid records.
- [recreated-topics](recreated-topics.md): A consumer's position in a deleted topic stays out of its successor.
- [waiting-admin-clients](waiting-admin-clients.md): Why a waiting Kafka admin client cannot be told from one that has given up.
- [kafka-migration](kafka-migration.md): Kafka's topic settings are accepted, so that its tools work.
- [ignored-input](ignored-input.md): Settings and flags that were accepted and ignored.
- [consumer-groups](consumer-groups.md): The coordinator, and the storage of committed offsets.
- [client-failover](client-failover.md): How unmodified clients are moved off a failed node.
- [client-memory](client-memory.md): One memory budget for requests, which revokes slow transfers.
- [http-api](http-api.md): The shape and cost of the HTTP API.
- [authentication](authentication.md): The first administrator, logins and rights.
- [access-fails-closed](access-fails-closed.md): A revocation succeeds only once no node admits the user.
- [typed-grants](typed-grants.md): Grants name a resource type, and are literal by default.
- [kafka-admin](kafka-admin.md): Kafka's admin requests, on the model of the command line.
- [corporate-logins](corporate-logins.md): Logins by client certificate and OAuth token.
- [audit-log](audit-log.md): A bounded log of changes, failed logins and denials.
- [quotas](quotas.md): Limits on produced and fetched bytes.
- [undelete](undelete.md): A deleted topic is sealed and kept for a day.
- [kubernetes](kubernetes.md): The image, the chart and external listeners.
- [released-producer-names](released-producer-names.md): Revoking a user releases its producer names.
- [reads](reads.md): Four reads that were wrong or stalled.
- [read-ahead](read-ahead.md): A replay overlaps disk and network.
- [lagging-consumers](lagging-consumers.md): How much a consumer that is behind may read in one response.
- [partial-reads](partial-reads.md): Small fetches read one block, through a cache.
- [filtered-reads](filtered-reads.md): Reads by key and time use HTTP.
- [key-lookup](key-lookup.md): The latest value of a key, from an index in memory.
- [append-health](append-health.md): The status reports failing appends, whatever the cause.
- [transactions](transactions.md): A coordinator on the loop, serial numbers against late messages, and an index of aborts inside the log.
- [consumer-protocol](consumer-protocol.md): KIP-848, its assignors, and offsets in transactions.
- [fetch-sessions](fetch-sessions.md): Sessions per connection, and watches for their idle partitions.
- [consumer-lag-and-dashboard](consumer-lag-and-dashboard.md): Consumer lag, topic rates, and a dashboard that shows when it is out of date.

## Testing and measurement

- [simulator](simulator.md): The deterministic simulator, and what it found.
- [fault-tests](fault-tests.md): Fault tests on real processes.
- [audit](audit.md): A second checker, written from the documentation alone.
- [promises](promises.md): Each promise of 0.5.0, its check and its result.
- [release-checks](release-checks.md): Past faults, old formats, the upgrade, the package and the simulator, on release 0.5.0.
- [review](review.md): Findings from reading the code, and their fixes.
- [design-review](design-review.md): What a reading of the code of 0.3.0 found, fixed and open.
- [rules-and-size](rules-and-size.md): The rules of 0.5.0 added more lines than they deleted; why, and what can still go.
- [changed-tests](changed-tests.md): Each test that changed in 0.3.0 and in 0.5.0, and whether it is as strict.
- [flaky-tests](flaky-tests.md): The causes of rare test failures.
- [test-tooling](test-tooling.md): The test tooling is its own module.
- [ci-time](ci-time.md): Where the time of CI went, and how its steps run in parallel.
- [generated-scenarios](generated-scenarios.md): Seeded catch-ups, judged by their roofline.
- [lab](lab.md): The open-loop load generator, and limited disks and links.
- [load-generator](load-generator.md): The load generator as the bottleneck.
- [baseline](baseline.md): The first version that ran the main job.
- [peer-comparison](peer-comparison.md): The comparison with Kafka, NATS and Dragonboat.
- [fleet](fleet.md): Running on separate machines.
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, beside the limit of the hardware.
- [second-site](second-site.md): Trials of one cluster in three sites, and of a standby with MirrorMaker.
- [figures-0.2.0](figures-0.2.0.md): The figures of release 0.2.0 and before.
- [figures-0.3.0](figures-0.3.0.md): The figures of releases 0.3.0 and 0.4.0.
- [final-figures](final-figures.md): This release against 3c06bf10 and Kafka, run by run, with each goal met or missed.
- [large-backlog](large-backlog.md): A catch-up of 15 GB, under kernel limits and without.
- [cluster-size](cluster-size.md): CPU time and traffic per server at 60 and 600 simulated servers.

## The manual

- [manual](manual.md): One page per task, how the pages were checked, and the sources of the sizing values.
- [exact-conditions](exact-conditions.md): The thresholds and special cases that the manual leaves out.
- [release-changes](release-changes.md): Every change of each release.
