# The limits benchmark

Loads inside the documented limits had stopped whole clusters, and each was found by a script of its own. `test/cmd/pacelog-limits` looks for the rest of that kind.

## Method

Each row is a new cluster of three processes on loopback. A bystander appends 200 records a second to another topic, in an open loop. A failed or unfinished append has infinite latency.

| Column | Phase |
|---|---|
| Reached, Build | The workload builds up its amount for at most 40 s. An error that lasts for 3 attempts and 3 s is a refusal, and ends this phase. The last column has its text, and the delay of one attempt |
| p99 | The bystander's, during the build and 2 s of the workload's steady load |
| Restart | One node gets SIGKILL, and starts a second later. The time runs from that start until the cluster is healthy. The load continues for 2 s more |
| Load | Requests of the steady load. Its client does not retry, so the restart fails some |
| Recovery | From the end of the load until the cluster is healthy and a second begins in which the bystander's p99 is below 100 ms |
| Peak RSS | The highest `VmHWM` of the four processes |
