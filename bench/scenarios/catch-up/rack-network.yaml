description: S2 with fast disks, so that the links are the bottleneck.
limits: {disk_rate: 400MiB, network_rate: 500Mbit}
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
