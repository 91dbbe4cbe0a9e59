description: >
  Stalls of 200 ms of a disk and of a process, 200 ms of added network delay, and processors saturated on
  all nodes. No leader may change, and a group at 3,000 appends/s must not be refused in the stalls.
nodes: 3
groups: 100
workloads:
  - rate: 12000
  - {name: hot, groups: [50], keys: 200, skew: 0, rate: 3000}
steps:
  - {action: repeat, count: 10, steps: [{after: 800ms, action: fail_disk, target: node 1, fault: hang, for: 200ms}]}
  - {action: repeat, count: 10, steps: [{after: 800ms, action: fail_disk, target: all, fault: hang, for: 200ms}]}
  - {action: repeat, count: 10, steps: [{after: 800ms, action: pause, target: node 2, for: 200ms}]}
  - {action: repeat, count: 10, steps: [{after: 800ms, action: limit, target: node 3, delay: 200ms, for: 200ms}]}
  - {after: 5s, action: limit, target: all, delay: 200ms, for: 10s}
  - {after: 5s, action: limit, target: all, cores: 0.6, for: 15s}
  - {after: 10s}
