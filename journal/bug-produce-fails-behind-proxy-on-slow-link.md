# `produce` fails on a slow link behind a TCP proxy (open)

**Found by** a model that had not written the code, testing retries.

**Symptom.** With a proxy between `produce` and a link of 500 kbit/s, loading 10 MB exited with 1 in 2 of 2 runs. It finished without
the proxy, with release 0.3.0, which compressed the lines, and with the window that [the fix for slow links](bug-cli-requests-exceed-slow-link.md)
replaced. It is therefore a regression.

**Likely cause.** `kafkaConnection` sees progress only while a write blocks. The proxy's buffers take whole requests, so the read deadline
runs while they still cross the link. The client then resends them, and the abandoned copies take the link's bandwidth.

**Attempts.** None, for lack of time.

**Test.** Expected failure `TestReadOutlastsTheBuffersOfAProxyBeforeASlowLink`, which covers only the read deadline.
