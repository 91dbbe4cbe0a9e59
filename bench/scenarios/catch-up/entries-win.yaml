description: >
  Nodes 1 to 3 have compacted a quarter of the gap of node 5 but have slow disks, so the entries that node 4
  still holds arrive sooner. The decision is in node-5.log.
nodes: 5
racks: 5
groups: 1
replicas: 5
payload: random
workloads:
  - {rate: 150, keys: 20000, producers: 20}
steps:
  # This history keeps node 4 from finishing its own compaction during the transfer.
  - {after: 2s, action: preload, bytes: 800MB}
  - {action: kill, target: node 5}
  - {after: 1s, action: preload, bytes: 200MB}
  - {action: kill, target: node 4}
  - {after: 1s, action: compact, bytes: 150MB}
  - {after: 30s, action: limit, target: "node 1, 2, 3", disk_rate: 5MiB}
  - {action: start, target: node 4}
  - {after: 1s, action: start, target: node 5}
  - {action: wait_in_step}
