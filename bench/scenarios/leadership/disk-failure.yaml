description: >
  A leader's disk hangs while its network works. Another replica must lead within 2 s, and the node must
  recover with its disk. The other faults: --set steps.0.fault=error and --set steps.0.fault=full.
nodes: 3
groups: 100
window: 1s
workloads:
  - rate: 15000
steps:
  - {after: 5s, action: fail_disk, target: node 1, fault: hang, for: 8s}
  - {action: wait_in_step}
  - {after: 3s}
