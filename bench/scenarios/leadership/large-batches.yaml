description: >
  One producer keeps five batches of 1 MB in flight to one group, on unlimited hardware. It must get no
  refusal, and as much throughput as with --experiment disable_admission=true.
nodes: 3
groups: 1
profile: none
topic_config: {compaction.retain.bytes: "1099511627776"}
workloads:
  - {rate: 300000, keys: 1, records_per_batch: 900, max_pending_bytes: 67108864}
duration: 15s
