description: >
  One rack of three is killed for 60 s under load. Part of the range that it missed is compacted before it
  returns.
nodes: 6
racks: 3
groups: 200
workloads:
  - rate: 30000
steps:
  - {after: 15s, action: kill, target: rack 3}
  # The quietest group receives about 5 MB in 50 s, so every group loses part of the missed range.
  - {after: 50s, action: compact, bytes: 2MiB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 10s}
