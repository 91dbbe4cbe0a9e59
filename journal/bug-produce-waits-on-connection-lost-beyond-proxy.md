# `produce` waits for minutes on a connection that was lost beyond a proxy (open)

**Found by** a model that had not written the code, testing the latest fixes. It is a regression: the cost of
[the fix for slow links behind a proxy](bug-produce-fails-behind-proxy-on-slow-link.md), without which such loads failed.

**Symptom.** Beyond a TCP proxy, on a link of 20 Mbit/s, a router silently dropped the established connections and passed new ones.
`produce --timeout 30s` loaded 40 MB in 634 s, against 32 s before that fix and 34 s without the proxy. The data was exact.

**Cause.** An answered probe counts as progress of the oldest request (`cli/kafka_probe.go`). `getSlowRequest` allows a request of
4 MiB the full 10 minutes, whatever rate its connection had before.

**Attempts.** No fix was tried, for lack of time.

**Test.** Expected failure `TestConnectionLostBeyondAProxyFailsWithinAMinute`.
