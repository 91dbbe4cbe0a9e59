description: >
  A node returns with a backlog. Its catch-up must change no leader. Once it has been in step for 60 s,
  leadership must spread back by load, with p99 at 50 ms.
nodes: 3
groups: 100
workloads:
  - rate: 15000
steps:
  - {after: 5s, action: kill, target: node 1}
  - {action: preload, bytes: 1GB}
  - {action: start, target: previous}
  - {action: wait_in_step}
  - {after: 100s}
