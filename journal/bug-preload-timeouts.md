# A preload of small records runs into timeouts (open)

**Found by** the catch-up benchmark; see [catch-up-pacing.md](catch-up-pacing.md#preloads-of-small-records).

**Symptom.** Of 7 million records, sent as fast as possible with a timeout of 10 s, up to 123,000 failed.

**Cause.** Not isolated. The [collapse of the window](bug-latency-rise-stalls-appends.md) is a candidate, but its fix covers only a steady load.

The preload was not rerun, no fix was tried, and no test shows it.
