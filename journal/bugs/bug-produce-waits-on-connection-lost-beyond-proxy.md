# `produce` waited for minutes on a connection that was lost beyond a proxy

**Found by** a model that had not written the code, testing the latest fixes. It is a regression: the cost of
[the fix for slow links behind a proxy](bug-produce-fails-behind-proxy-on-slow-link.md), without which such loads failed.

**Symptom.** Beyond a TCP proxy, on a link of 20 Mbit/s, a router silently dropped the established connections and passed new ones.
`produce --timeout 30s` loaded 40 MB in 634 s, against 32 s before that fix and 34 s without the proxy. The data was exact.

**Cause.** An answered probe counts as progress of the oldest request (`cli/kafka_probe.go`). `getSlowRequest` allows a request of
4 MiB the full 10 minutes, whatever rate its connection had before.

**Rejected.** A bound from the connection's earlier rate: its first large request has none, and a link can become slower.

**Failed attempt.** Probes that could take as long as the stall competed with the load, which took 165 to 200 s instead of 135 s at 500 kbit/s.

**Fix.** After 40 s without a byte written or read, the client sends as many bytes as the oldest request has, as padded ApiVersions requests, on a new
connection. If they are answered while the first connection stays idle, it reconnects. The probe ends once it is too slow to finish in half the time
that the stall has lasted, and is repeated when that time has doubled. On real processes, 40 MB of random text then took 71 and 94 s.

**Cost.** The client reconnects after 40 s plus one transfer of the request, or up to about five transfers on a slow link, and that still extends `--timeout`.
The load at 500 kbit/s takes 139 to 154 s. A proxy that throttles only one connection, and holds its request for over 40 s, causes a resend.

**Tests.** `TestConnectionLostBeyondAProxyFailsWithinAMinute`, `TestTransferTimeBoundsTheWaitOnALostConnection`.
`TestBandwidthProbesNeitherFailNorSaturateASlowLink` and `TestFastProbesDoNotFailAConnectionThatMakesProgress` pass without the fix too.
`TestRequestSizeBoundsTheWaitOnABrokenConnection` required the long wait on a fast link; it now requires the same times on a slow one.
