description: >
  The groups of one leader become hot together, and need 1.5 times its link for followers and the consumer. Spread over all
  three nodes they fit. The first leaders go to the nodes in turn, so every third group has the same one.
  Leaders would compress telemetry until it fits the link.
nodes: 3
groups: 30
window: 1s
limits: {network_rate: 300Mbit}
workloads:
  - {rate: 3000, payload: random}
  - {name: hot, groups: [0, 3, 6, 9, 12, 15, 18, 21, 24, 27], skew: 0, records_per_batch: 4, payload: random}
steps:
  - {after: 10s, action: set_rate, workload: hot, rate: 18000}
  - {after: 20s}
