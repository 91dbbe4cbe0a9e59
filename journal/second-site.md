# A second site

**Problem.** The manual named MirrorMaker as the only way to a second site, and did not say what a failover loses. Nothing had been run for that purpose.
No replication between clusters was built. These trials only check [what the manual advises](../docs/second-site.md). Each is one run of 0bc6f8a8 on one machine, whose cores other programs shared.

## One cluster in three sites

`pacelog-lab run bench/scenarios/three-sites.yaml`: three nodes, 30 partitions and 1,500 appends/s. The emulated delay lies between any two nodes, and between the clients and every node.
One node is cut off from everyone for 15 s. `--set limits.delay=20ms` gives the second row.

| Round trip | Median append | p99 of the windows without the fault | New leaders after | In step after the repair | Failed; lost |
|---|---|---|---|---|---|
| 10 ms | 26 ms | 37 to 68 ms | 0.75 s | 0.4 s | 0; 0 of 60,171 |
| 40 ms | 87 ms | 111 to 128 ms | 0.81 s | 0.7 s | 0; 0 of 60,119 |

An append takes two round trips and about 6 ms. No leader moved except the lost node's, although every append of the second run missed the default latency target.
The generator follows leaders faster than stock clients do. Unequal round trips, packet loss and a large catch-up over such links were not tried.

## A standby cluster

Two clusters of three nodes with TLS and separate authorities, and MirrorMaker 2 of Kafka 4.4 with the manual's file, but with ACL copying on. A consumer group had read 1,000 of 3,000 records before MirrorMaker started.
After 85 s, the first cluster and MirrorMaker got SIGKILL.

| What | Result |
|---|---|
| Records; `retention.ms` | All 3,000 were copied; so was the setting |
| `compaction.retain.bytes` | Not copied |
| The consumer group | It resumed at offset 1, not 1,000: it repeated 999 records and skipped none. `offset.lag.max=0` had been expected to make that exact |
| ACLs | Grants on single topics and on all topics arrived as `consume` and `describe`. A denial by prefix did not, so the standby allowed more than the first cluster. The manual now turns ACL copying off |

A failover under load, transactions and the way back were not tried.

## Backups

A backup of a cluster of three nodes was restored into a single node with another authority. Its topics got one replica.
