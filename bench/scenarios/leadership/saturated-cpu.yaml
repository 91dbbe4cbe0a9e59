description: >
  The load needs more processor time than the host has. Run it under `taskset -c 0,1` and `taskset -c 0`.
  No leader may change.
nodes: 6
groups: 200
window: 1s
workloads:
  - {rate: 2000, max_pending_bytes: 67108864}
steps:
  - {after: 3s, action: set_rate, rate: 60000}
  - {after: 30s, action: set_rate, rate: 2000}
  - {after: 5s}
