description: A rack of two nodes gets SIGTERM under load. No append may fail, and p99 must hold.
nodes: 6
groups: 200
workloads:
  - rate: 30000
steps:
  - {after: 7s, action: terminate, target: rack 1, for: 8s}
  - {action: wait_in_step}
