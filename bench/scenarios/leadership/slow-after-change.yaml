description: >
  A node becomes slow 15 s after it took over the groups of a killed one. Its own groups move at once. For
  the others it must wait until their change is 60 s old.
nodes: 3
groups: 100
workloads:
  - rate: 15000
steps:
  - {after: 5s, action: kill, target: node 3, for: 2s}
  - {after: 13s, action: limit, target: node 1, disk_rate: 5MiB, for: 60s}
  - {after: 5s}
