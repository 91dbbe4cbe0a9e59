description: >
  Every kind of step once, in quick succession. It checks the promises and the lab itself; its latency
  figures mean nothing.
nodes: 3
groups: 30
workloads:
  - rate: 5000
  - {name: flood, groups: [1], keys: 8, shares_clients: true}
steps:
  - {after: 1s, action: pause, target: leader of 0, for: 2s}
  - {after: 1s, action: partition, target: leader of 0, direction: outgoing, for: 2s}
  - {after: 1s, action: partition, target: leader of 0, peers: everyone, for: 2s}
  - {after: 1s, action: fail_disk, target: leader of 0, fault: hang, for: 2s}
  - {action: fail_disk, target: previous, fault: error, for: 1s}
  - {action: fail_disk, target: previous, fault: full, for: 1s}
  - {action: wait_in_step}
  - action: parallel
    branches:
      - [{action: limit, target: follower of 0, disk_rate: 5MiB, delay: 20ms, cores: 0.2, for: 2s}]
      - [{action: set_rate, workload: flood, rate: 5000}, {after: 2s, action: set_rate, workload: flood, rate: 0}]
      - [{action: replay, count: 1}, {after: 2s, action: replay}]
  - action: repeat
    count: 2
    steps:
      - {after: 500ms, action: kill, target: node 2, for: 500ms}
  - {action: wait_in_step}
  - {action: terminate, target: node 1}
  - {action: preload, bytes: 20MB}
  - {action: compact, bytes: 100KB}
  - {action: start, target: previous}
  - {action: wait_backlog, share: 0.3}
  - {action: wait_in_step}
  - {action: wipe, target: node 3, for: 500ms}
  - {action: wait_in_step}
