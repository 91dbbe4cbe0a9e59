description: >
  One node of three returns to 15 GB of random bytes. Every group is at its retained size, and 6 groups get 90% of the
  live load, so they compact throughout. It needs 50 GB. Set steps.0.action=wipe for an empty disk. For another size,
  scale steps.4.after and the retained bytes together.
nodes: 3
groups: 100
payload: random
topic_config: {compaction.retain.bytes: "160000000"}
workloads:
  - {name: quiet, rate: 1500, skew: 0, clients: 200}
  - {name: busy, rate: 13500, group_count: 6, keys: 1800}
  - {name: history, rate: 0, skew: 0, records_per_batch: 16, producers: 8}
steps:
  - {after: 5s, action: kill, target: node 3}
  # A preload would make the sources defer its flush, and their retained WAL files would take 6 GB more.
  - {after: 1s, action: limit, target: all, disk_rate: 0, network_rate: 0}
  - {action: set_rate, workload: busy, rate: 0}
  - {action: set_rate, workload: history, rate: 160000}
  - {after: 95s, action: set_rate, workload: history, rate: 0}
  - {action: set_rate, workload: busy, rate: 13500}
  - {after: 3s, action: unlimit, target: all}
  - {after: 11s, action: start, target: node 3}
  - {action: wait_in_step, timeout: 10m}
  - {after: 10s, action: wait}
