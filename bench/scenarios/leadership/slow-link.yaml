description: >
  One leader's link becomes too slow for its traffic, while its followers have headroom. It must hand over within 3 s.
nodes: 3
groups: 100
window: 1s
workloads:
  - rate: 15000
steps:
  - {after: 10s, action: limit, target: node 1, network_rate: 50Mbit, for: 20s}
  - {after: 5s}
