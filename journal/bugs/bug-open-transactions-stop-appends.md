# Many open transactions stop all appends

**Found by** a model that had not written the code, testing the documented limits.

**Symptom.** With 400 open transactions over 2,000 partitions, three nodes on four CPUs acknowledged no append, also after the timeouts and after a restart.

**Cause.** Every 10 s, the leaders asked for the outcome of each transaction in each partition: 800,000 calls at once, each with its own retries. A timeout then sent as many markers at once.

**Fix.** A node asks once for each transaction, and its groups share the answer for 5 s. Each sweep visits at most 16,384 transactions and starts 64 calls, and at most 128 calls and markers are in flight.

A coordinator queues its markers by the leader's node, with 128 in flight to each. Transactions take turns, so a small one waits for no large one, and one of up to 32 partitions usually bypasses the queues.
A window forgets its markers after 300 ms, so that a group that cannot commit blocks no other. Retries share one timer for each transaction, and wait longer the more there are.

In the reproduction, on a host with a load average of about 50 on 32 CPUs, no append to another topic failed any more. While the transactions were open, the slowest took 0.3 s.
The 800,000 markers of their timeouts took about a minute, during which the slowest took 1.3 s. A profile of that phase had over half of the processor time in the garbage collector, with 290 MB live at a limit of 512 MiB.
Leaders that learn the outcome meanwhile write markers too, so some partitions get both.

**Rejected.** New peer calls that carry many transactions. Calls to one peer already share a frame, so they would have saved little, needed a cluster version, and bounded nothing.

**Cost.** A transaction over many partitions needs a round trip for every 128 markers to one node. With more than about 4,000 open transactions on a node, one that a recovery has orphaned stays for longer than 10 s.

**Test.** `TestWorkForManyOpenTransactionsIsSharedAndBounded`.
