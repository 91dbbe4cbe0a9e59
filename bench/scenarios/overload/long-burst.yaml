description: >
  For a minute, producers send random bytes to 100 groups at the bandwidth of the disks. The base load then continues
  beside the deferred flush.
nodes: 3
groups: 100
topic_config: {cleanup.policy: delete}
append_timeout: 3m
workloads:
  - {name: trucks, rate: 5000, keys: 30000, producers: 20, library: franz-go, payload: random, max_pending_bytes: 6442450944}
steps:
  - {after: 5s, action: set_rate, rate: 105000}
  - {after: 60s, action: set_rate, rate: 5000}
  - {after: 60s}
