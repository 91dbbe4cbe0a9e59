description: >
  S2 with traffic that triples midway, to 70% of what the disks sustain with random payloads: each value is
  written to the WAL and to a segment, on three of twelve 100 MiB/s disks.
nodes: 12
racks: 3
groups: 400
topic_config: {compaction.retain.bytes: "134217728"}
workloads:
  - rate: 40000
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 9GB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_backlog, share: 0.3}
  - {action: set_rate, rate: 120000}
  - {action: wait_in_step}
  - {after: 5s}
