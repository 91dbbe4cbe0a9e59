description: >
  Stock producers offer 5 times the disks' bandwidth. Quiet groups on their own connections must keep p99 at 100 ms.
nodes: 3
groups: 66
profile: slow
topic_config: {compaction.retain.bytes: "8388608"}
append_timeout: 2m
workloads:
  - {name: flood, group_count: 60, rate: 0, producers: 20, library: franz-go, payload: random, max_pending_bytes: 134217728}
  - {name: quiet, groups: [60, 61, 62, 63, 64, 65], rate: 300, producers: 6, library: franz-go, payload: random}
steps:
  - {after: 10s, action: set_rate, rate: 105000}
  - {after: 30s, action: set_rate, rate: 0}
  - {after: 25s}
