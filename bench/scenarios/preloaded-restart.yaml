description: >
  A rack of a 12-node cluster returns to a preloaded backlog of 8 GB in 400 groups. It is the shortest form of
  a large catch-up, and a starting point for others.
nodes: 12
racks: 3
groups: 400
workloads:
  - rate: 60000
steps:
  - {after: 10s, action: kill, target: rack 3}
  - {after: 5s, action: preload, bytes: 8GB}
  - {after: 5s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
