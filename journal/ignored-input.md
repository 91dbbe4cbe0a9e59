# Input that was accepted and ignored

A model that ran Kafka's tools and the clients' own test suites against 0.4.0 reported several differences. Most have one cause: part of a request was
dropped, and the answer was success.

## Kafka's settings

`remote.storage.enable=true` with a day of `local.retention.ms` and a year of `retention.ms` was stored as "no effect", so a year accumulates on disks
sized for a day. [The earlier rule](kafka-migration.md) had counted tiered storage among the settings that tune Kafka's files. Each accepted setting was reviewed again:

| Settings | What a value promises | Decision |
|---|---|---|
| `remote.storage.enable`, `local.retention.*` | Less data on the nodes' disks | Only the default is accepted |
| `*.replication.throttled.replicas` | A rate limit for those replicas | Only the default is accepted |
| The retention time of OffsetCommit 2–4 | Offsets that outlive the 7 days | A longer time gets `POLICY_VIOLATION`. A shorter one is met; kafka-go's `Client` always sends 24 hours |
| `remote.log.*`, `remote.copy.lag.*`, `errors.deadletterqueue.group.enable` | Nothing without tiered storage or share groups, which are refused | Stored |
| `segment.*`, `index.interval.bytes`, `preallocate`, `file.delete.delay.ms`, `min.cleanable.dirty.ratio`, `compression.*.level` | The layout and cost of Kafka's files. Its deadlines are `retention.ms` and `max.compaction.lag.ms`, which are implemented | Stored; Streams sends `segment.bytes` |
| `message.format.version`, `message.downconversion.enable` | Formats that Kafka 4 has removed too | Stored |
| `max.message.bytes` above 4 MiB, `max.decompressed.message.bytes` above 32 MiB | No larger batch is accepted, which holds, and smaller ones are, which does not | Stored. The batch is refused with its cause, so nothing is silent. Refusing the setting would stop MirrorMaker at every topic with a generous limit |
| `compression.type` with a codec | Batches in that codec | Kept as documented: blocks are compressed, and consumers get the same records |

The check is in the planning of commands, not in the parser, so stored catalogs and backups still open. It passes a value that the topic already has,
because AlterConfigs repeats all overrides in order to change one. Dropping such values in a restore was rejected: the restored topic would differ from its backup.

## Repeated keys

| Input | Before | Now |
|---|---|---|
| A single-valued flag | The last one won, except for `--rack` | Refused in every command |
| A member of an admin request's JSON body | The last one won | Refused |
| One time twice in `bench --rate-change` | Two timers raced | Refused |
| A key of the config file, `--set`, `--backend` | Refused | The same |

pflag has no option for this, so each value is wrapped and counts its `Set` calls. Failing in the second `Set` is shorter, but cobra's shell completion parses the
arguments twice. The count is therefore checked before the command runs.

## The clients' suites

| Report | Cause | Result |
|---|---|---|
| librdkafka's 0081: `NON_EMPTY_GROUP` 6 s after the close of a static member with a session timeout of 6 s | Sessions are checked every 100 ms. In 8 runs the group could be deleted 6.006 to 6.106 s after the member's last commit. The test means to wait a second longer than a timeout of 5 s, which is below the minimum here | Not a wrong answer, since the member still exists. The interval is documented |
| kafka-go's `TestConnCreateTopics`: no error | The request names one new topic twice. The first entry created it, and the client ignores the second's `TOPIC_ALREADY_EXISTS` | `INVALID_REQUEST` for both, and likewise in CreatePartitions, DeleteTopics and both AlterConfigs. Those had run the entries in order, but a client that indexes results by name sees only one |
| kafka-go's join with an invalid group ID | The request is empty, so its session timeout is invalid too, and that was checked first | The group ID is checked first |

The causes were read from the suites' source, and their requests were reproduced in this project's tests. The suites themselves were not run again.

At first a `max.message.bytes` above 4 MiB was also described as stored, by DescribeConfigs, CreateTopics and `topic describe`, although 4 MiB applied.
All now show the enforced limit. The cost is that a tool which compares its desired value with the described one sees a difference.
