description: S2 with 1,000 groups.
nodes: 12
racks: 3
groups: 1000
topic_config: {compaction.retain.bytes: "134217728"}
workloads:
  - {rate: 60000, keys: 8000} # as many producers and connections as rack.yaml
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 9GB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
