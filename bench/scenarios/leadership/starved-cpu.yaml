description: One leader gets less than the processor time that it needs, while its followers have headroom.
nodes: 3
groups: 100
window: 1s
workloads:
  - rate: 15000
steps:
  - {after: 10s, action: limit, target: node 1, cores: 0.5, for: 20s}
  - {after: 5s}
