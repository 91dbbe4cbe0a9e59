# `produce` failed on a slow link behind a TCP proxy

**Found by** a model that had not written the code, testing retries.

**Symptom.** With a proxy between `produce` and a link of 500 kbit/s, loading 10 MB exited with 1 in 3 of 3 runs. It finished without
the proxy, with release 0.3.0, which compressed the lines, and with the window that [the fix for slow links](bug-cli-requests-exceed-slow-link.md)
replaced. It was therefore a regression.

**Cause.** `kafkaConnection` saw progress only while a write blocked. The proxy's buffers take whole requests, so the read deadline
ran while they still crossed the link. The client then resent them, and the abandoned copies took the link's bandwidth.

**Rejected.** A deadline that allows for the request's size at a minimum rate would wait minutes for a paused node on a fast link.
Smaller requests would refuse large records.

**Fix.** While the oldest request of a connection has been unanswered for 3 s, and its size can explain that at 4 KiB/s, the client sends
ApiVersions to the same node on a new connection every 3 s. An answer counts as progress of the request, for at most 10 minutes.
A silent node gets no extension, nor does a connection whose own packets are unacknowledged. The load takes 174 s, the link's rate.

**Cost.** If a connection breaks silently beyond a proxy while new ones work, the client reconnected after up to 11 minutes instead of 20 s, until [a later fix](bug-produce-waits-on-connection-lost-beyond-proxy.md).
A node that answers probes but holds a large request for its append timeout of 10 s can extend `--timeout` by up to 30 s.

**Tests.** `TestReadOutlastsTheBuffersOfAProxyBeforeASlowLink`, `TestProbesDoNotExtendTheDeadlineOfASilentNode`,
`TestRequestSizeBoundsTheWaitOnABrokenConnection`, `TestProbeFailsWhileItsConnectionRetransmits`.
