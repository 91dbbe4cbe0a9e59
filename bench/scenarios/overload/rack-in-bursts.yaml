description: >
  A rack is killed in one burst. It returns in another, 270 MB per group behind and partly compacted, and then one of
  its sources is killed.
nodes: 3
groups: 12
append_timeout: 3m
workloads:
  - {name: trucks, group_count: 6, rate: 5000, keys: 30000, producers: 100, library: franz-go, payload: random, max_pending_bytes: 4294967296}
  - {name: quiet, groups: [6, 7, 8, 9, 10, 11], rate: 300, producers: 6, library: franz-go, payload: random}
steps:
  - {after: 5s, action: set_rate, rate: 130000}
  - {after: 2s, action: kill, target: rack 3}
  - {after: 3s, action: set_rate, rate: 5000}
  - {after: 15s, action: preload, bytes: 1200MB}
  - {action: compact, bytes: 180MB}
  - {after: 10s, action: set_rate, rate: 130000}
  - {after: 2s, action: start, target: rack 3}
  - {after: 3s, action: set_rate, rate: 5000}
  - {action: wait_backlog, share: 0.3}
  - {action: kill, target: node 1}
  - {action: wait_in_step}
  - {after: 10s}
