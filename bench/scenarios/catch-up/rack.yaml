description: >
  S2. A rack with one replica of each of 400 groups returns with more than 8 GB to fetch. The hottest
  groups have compacted part of it, and keep compacting.
nodes: 12
racks: 3
groups: 400
topic_config: {compaction.retain.bytes: "134217728"}
workloads:
  - rate: 60000
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 9GB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
