description: One leader's syncs take 100 ms, although its disk has the bandwidth.
nodes: 3
groups: 100
window: 1s
workloads:
  - rate: 15000
steps:
  - {after: 10s, action: limit, target: node 1, fsync: 100ms, for: 20s}
  - {after: 5s}
