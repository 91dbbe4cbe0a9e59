description: One node's disk runs at half of its append rate for ten minutes, and then recovers.
nodes: 3
groups: 100
topic_config: {compaction.retain.bytes: "33554432"}
workloads:
  - rate: 15000
steps:
  - {after: 15s, action: limit, target: node 3, disk_rate: 7500KB, for: 10m}
  - {action: wait_in_step}
  - {after: 5s}
