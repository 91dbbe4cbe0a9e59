description: >
  A leader is killed, and a new one must commit within 300 ms. With --set steps.0.action=pause, the limit
  is 1.2 s. With terminate, no append may fail and p99 must hold.
nodes: 3
groups: 100
workloads:
  - rate: 15000
steps:
  - {after: 7s, action: kill, target: node 1, for: 8s}
  - {action: wait_in_step}
