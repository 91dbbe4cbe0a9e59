description: >
  2,000 connections send single records at several times what the processors take. Run it with --node-cores 1.
  Quiet groups on their own connections must keep p99 at 100 ms, and no leader may change.
nodes: 3
groups: 66
profile: none
max_merge: 1
workloads:
  - {name: flood, group_count: 60, rate: 5000, keys: 2000, skew: 0, max_pending_bytes: 67108864}
  - {name: quiet, groups: [60, 61, 62, 63, 64, 65], rate: 300, producers: 6, library: franz-go, payload: random}
steps:
  - {after: 10s, action: set_rate, rate: 250000}
  - {after: 30s, action: set_rate, rate: 5000}
  - {after: 15s}
