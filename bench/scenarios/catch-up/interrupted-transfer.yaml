description: >
  During one catch-up, a source slows down, all sources compact, a source is killed and the receiver is
  killed. Five replicas keep a quorum throughout.
nodes: 5
racks: 5
groups: 20
replicas: 5
payload: random
workloads:
  - rate: 5000
steps:
  - {after: 5s, action: kill, target: node 5}
  - {after: 2s, action: preload, bytes: 2GB}
  - {after: 5s, action: start, target: node 5}
  - {after: 2s, action: limit, target: node 1, disk_rate: 15MiB, for: 4s}
  - {action: compact, bytes: 160MiB}
  - {after: 3s, action: kill, target: node 2}
  - {after: 3s, action: kill, target: node 5, for: 1s}
  - {action: wait_in_step}
  - {action: start, target: node 2}
  - {action: wait_in_step}
  - {after: 5s}
