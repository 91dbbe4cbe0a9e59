description: >
  All nodes get 3 times their capacity for 10 minutes, on slow disks and with compaction. For 10 times,
  add --set steps.0.rate=75000. journal/figures-0.2.0.md tells how the capacity was measured.
nodes: 3
groups: 30
profile: slow
topic_config: {compaction.retain.bytes: "33554432"}
append_timeout: 2s
workloads:
  - {rate: 2500, payload: random, max_pending_bytes: 67108864}
steps:
  - {after: 10s, action: set_rate, rate: 22500}
  - {after: 10m, action: set_rate, rate: 2500}
  - {after: 30s}
