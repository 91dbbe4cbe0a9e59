description: S2 while two consumers replay every group from its start.
nodes: 12
racks: 3
groups: 400
topic_config: {compaction.retain.bytes: "134217728"}
workloads:
  - rate: 60000
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 9GB}
  - {after: 5s, action: replay, count: 2}
  - {after: 5s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
