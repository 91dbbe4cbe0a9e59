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
