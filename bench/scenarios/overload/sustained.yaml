description: >
  Stock producers offer 10 times the capacity for 10 minutes, with compaction. Memory and logs must stay bounded, and no
  leader may change.
nodes: 3
groups: 66
profile: slow
topic_config: {compaction.retain.bytes: "16777216"}
append_timeout: 2m
workloads:
  - {name: flood, group_count: 60, rate: 2500, keys: 6000, producers: 100, library: franz-go, payload: random, max_pending_bytes: 134217728}
  - {name: quiet, groups: [60, 61, 62, 63, 64, 65], rate: 300, producers: 6, library: franz-go, payload: random}
steps:
  - {after: 10s, action: set_rate, rate: 95000}
  - {after: 10m, action: set_rate, rate: 2500}
  - {after: 45s}
