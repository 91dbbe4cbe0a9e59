description: >
  Trucks upload their buffers after a carrier outage: 300 stock producers, each on 60 groups, send 1.5 times the
  bandwidth of slow disks for 20 s. For Java, add --set workloads.0.library=java. For the lab profile, add
  --profile lab --load-scale 5.
nodes: 3
groups: 66
profile: slow
topic_config: {compaction.retain.bytes: "8388608"}
append_timeout: 3m
workloads:
  - {name: trucks, group_count: 60, rate: 3000, keys: 18000, producers: 300, library: franz-go, payload: random, max_pending_bytes: 4294967296}
  - {name: quiet, groups: [60, 61, 62, 63, 64, 65], rate: 300, producers: 6, library: franz-go, payload: random}
steps:
  - {after: 10s, action: set_rate, rate: 31000}
  - {after: 20s, action: set_rate, rate: 3000}
  - {after: 45s}
