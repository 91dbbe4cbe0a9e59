description: S2 in the slow profile, with a fifth of the load and of the backlog.
profile: slow
nodes: 12
racks: 3
groups: 400
topic_config: {compaction.retain.bytes: "33554432"}
workloads:
  - rate: 12000
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 1800MB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
