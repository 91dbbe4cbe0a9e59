description: >
  Four gateways send large records, and small ones for quiet groups, on the same connections. The base load is a
  quarter of the disks' bandwidth, with bursts of twice the bandwidth. The goodput must be the same as with
  --set workloads.1.shares_clients=false.
nodes: 3
groups: 30
profile: slow
topic_config: {compaction.retain.bytes: "33554432"}
append_timeout: 3m
workloads:
  - {name: large, group_count: 6, rate: 100, record_bytes: 50000, producers: 4, library: franz-go, payload: random, max_pending_bytes: 2147483648}
  - {name: quiet, groups: [10, 11, 12, 13, 14, 15, 16, 17, 18], rate: 300, record_bytes: 200, producers: 4, shares_clients: true, library: franz-go, payload: random}
steps:
  - {after: 5s}
  - action: repeat
    count: 3
    steps:
      - {action: set_rate, rate: 840}
      - {after: 4s, action: set_rate, rate: 100}
      - {after: 16s}
