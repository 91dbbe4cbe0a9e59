description: Steady load without faults, for latency and cost per append.
nodes: 6
racks: 3
groups: 200
workloads:
  - rate: 30000
duration: 30s
