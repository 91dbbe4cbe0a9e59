# Many replaying consumers get nothing, and the disk reads for nobody

**Found by** a model that had not written the code, testing the core with a slow disk.

**Symptom.** 400 consumers with fetches of 1 MiB, on a disk of 10 MB/s, received nothing after the first 6 MB. Two minutes after they had left, a single fetch still failed.

**Cause.** A request that had waited 20 s was refused, but its read stayed in the queue, and read all its chunks. Each retry queued another, so every later read waited longer than 20 s.

**Fix.** A read starts no I/O once it is 15 s old or has no request, wherever it waits: in the queue for memory or in the disk's scheduler. One that is older than 2 s returns its batches, instead of queueing for a further chunk.
In the same test, the consumers now received 143 to 150 MB of the 155 to 162 MB that the disk read in each 20 s, and at most 4% of the fetches failed. After they had left, a fetch took 5 s.

| Rejected | Why |
|---|---|
| Only cancel at the refusal | The head of an overloaded queue is always about to time out, so it would start and then be refused |
| Let the retry claim the abandoned read | It helps only a client that repeats the same offset on the same node |
| Adapt the number of reads in flight to their delay | One hung disk would then shrink the limit for all of a node's disks |

**Cost.** A read that would have started after 15 to 20 s now gets a retriable error. Responses are smaller while reads wait for over 2 s.

**Test.** `TestOverloadedDiskReadsOnlyForRequestsThatItCanAnswer`, in which no read was answered before.
