# A preload of small records ran into timeouts

**Found by** the catch-up benchmark; see [catch-up-pacing.md](../catch-up-pacing.md#preloads-of-small-records).

**Symptom.** Of 7 million records, sent as fast as possible with a timeout of 10 s, up to 123,000 failed. In a rerun on a busy host, 459,168 did,
while the nodes refused only 193 batches.

**Cause.** The records expired in the load generator, unsent. Its most popular key has about 5% of the load, and that key's stream has five batches of 3 KB
in flight. The preload bounded only the sum of all queues, at 32 MiB, so that stream collected nearly all of it. That takes over 10 s to send
at any commit latency above about 5 ms. With uniform keys, or on a quiet host, the same build passed.

**Fix.** A preload waits while the stream of its next append has 32 pending. The benchmark has its timeout of 10 s again. Side by side on two cores each,
a preload of 700 MB lost 345,424 records before and none after.

**Wrong guess.** The [collapse of the window](bug-latency-rise-stalls-appends.md). Why 0.2.0 failed less often was not measured.

**Test.** `TestPreloadWaitsForItsSlowestStream`.
