description: >
  As snapshot-wins.yaml, but the nodes that hold the snapshot have very slow disks, so
  the larger entries arrive sooner. The decision is in node-5.log.
nodes: 5
racks: 5
groups: 1
replicas: 5
payload: random
workloads:
  - {rate: 150, keys: 1000000, skew: 0, producers: 20}
steps:
  - {after: 2s, action: kill, target: node 5}
  - {after: 1s, action: preload, bytes: 400MB}
  - {action: kill, target: node 4}
  - {after: 1s, action: compact, bytes: 10MB}
  - {after: 20s, action: limit, target: "node 1, 2, 3", disk_rate: 2MiB}
  - {action: start, target: node 4}
  - {after: 1s, action: start, target: node 5}
  - {action: wait_in_step}
