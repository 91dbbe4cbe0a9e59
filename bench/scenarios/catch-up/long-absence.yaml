description: >
  S1. A replica returns 270,000 entries behind, and the older third of them has been compacted.
nodes: 3
groups: 1
workloads:
  - {rate: 150, keys: 20000, producers: 20}
steps:
  - {after: 2s, action: preload, bytes: 100MB}
  - {action: kill, target: follower of 0}
  - {after: 2s, action: preload, bytes: 270MB}
  - {action: compact, bytes: 180MB}
  - {after: 10s, action: start, target: previous}
  - {action: wait_in_step}
  - {after: 5s}
