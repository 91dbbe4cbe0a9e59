description: >
  A node of another rack is killed during S2. Its groups must commit through replicas that still have gaps.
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
  - {action: wait_backlog, share: 0.3}
  - {action: kill, target: node 1}
  - {action: wait_in_step}
  - {after: 5s}
