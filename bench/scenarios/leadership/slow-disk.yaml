description: >
  One leader's disk becomes too slow for its replicas, while its followers have headroom. It must hand
  over within 3 s, and p99 must be back under 50 ms within 5 s.
nodes: 3
groups: 100
window: 1s
workloads:
  - rate: 15000
steps:
  - {after: 10s, action: limit, target: node 1, disk_rate: 5MiB, for: 20s}
  - {after: 5s}
