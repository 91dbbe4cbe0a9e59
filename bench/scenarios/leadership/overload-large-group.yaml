description: >
  One group at the default compaction.retain.bytes of 2 GiB gets 10 times what slow disks can take. Its
  uncompacted log must stay within 1.25 times that plus 256 MiB.
nodes: 3
groups: 1
profile: slow
workloads:
  - {rate: 2500, keys: 400, skew: 0, payload: random, max_pending_bytes: 16777216}
steps:
  - {action: preload, bytes: 2100MB}
  - {after: 5s, action: set_rate, rate: 75000}
  - {after: 10m, action: set_rate, rate: 2500}
  - {after: 30s}
