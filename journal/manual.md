# The manual's structure

**Problem.** Each fix had added its exact condition to `operations.md` (7,200 words) or `clients.md` (4,500). Patching a server and recovering a lost majority shared a page with the thresholds of leader changes,
terms were used before their definition, and "group" meant both a partition and a consumer group. The changelog had 7,400 words. Sizing was one table for one workload.

| Option | Verdict |
|---|---|
| Rewrite the sentences, and keep the pages | Plain sentences are longer, so the longest pages would have grown |
| Rename `group` to `partition` in commands, metrics and fields | It breaks scripts and dashboards. Only the manual and the help texts say "partition" |
| **One page per task; conditions that no user acts on move here** | Chosen. They are in [exact-conditions](exact-conditions.md) and [release-changes](release-changes.md) |

**Checks.** The commands of the deployment, security, client, HTTP and backup pages ran against three nodes with TLS and HAProxy on loopback, as did a rolling restart, a directory's move, the addition, replacement and removal of a disk, the addition and removal of a node,
and the recovery of a lost majority with a fenced node. The pipeline in the page on transactions ran too. systemd, `apt`, Docker, Kubernetes, token logins and the commands for displaced and forgotten records did not run; the chart passed `helm lint` and `helm template`.
No command failed as documented, but steps were missing: `cluster init` for the packaged single node, the user's creation before `acl add`, and the login settings of Kafka's tools.

**Sizing** uses these measurements, rounded down:

| Planning value | Source |
|---|---|
| 25,000 appends/s per 8-core server that remains | [The fleet](where-the-time-goes.md) failed no append with a rack away at 19,000 and 25,000 per remaining server, and failed some at 37,500. None of those runs held 50 ms |
| Twice that with dedicated cores | [53,000 to 67,000 per node at a p99 of 50 ms](append-cost.md) |
| 200 MB/s | [Large batches](batch-copies.md) reach 66 to 104 MB/s per core, but JSON that the leader does not encode only 33 to 42 |
| A disk of five times the received bytes | Above a fifth, the flush is [deferred](deferred-flush.md). Near a quarter, [a catch-up is slow](catch-up-attribution.md) |
| JSON is written about once; at most 40% of overhead on links | [1,700 disk bytes per append of 1 KB with three or five replicas, and 2,750 peer bytes for random values](figures-0.3.0.md). At 500 appends/s per node, JSON was written 1.4 times |

## Contradictions

A model that had not written the manual of 0.5.0 listed 14 pairs of statements that disagreed. The stronger one was made true where the product could keep it.

| Subject | Resolution |
|---|---|
| A full leader serves backups | Fixed: [it passes on its peers' producer files](bugs/bug-full-leader-keeps-gap.md) |
| A deleted topic's name is free at once | Fixed for a node that is merely down: [the deletion asks the voters](bugs/bug-deleted-name-stays-reserved.md). A partition without its majority may still acknowledge appends, so it reserves the name |
| A revocation succeeds only once no node admits the user | Narrowed by [a lease](bugs/bug-removed-node-admits-revoked-users.md). The remaining exceptions are known issues |
| A local read needs no leader | It needs one contact since the start, or a restored disk would answer with records that it has lost |
| An unverifiable retry is never acknowledged | True. The sequence number of Java or librdkafka verifies a retry whose records were removed |
| The conditions of `/readyz`, the `user` label, the right for `/v1/admin/version`, the 4,096 producers in memory | The shorter text was incomplete |
| The heap's growth, the WAL's length, throttling, the fleet's figures, the test of each known issue | The outdated statement was removed |
