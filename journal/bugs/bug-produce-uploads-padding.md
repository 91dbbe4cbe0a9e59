# `produce` uploaded 8 MB of padding for a small input

**Found by:** a model that had not written the code, testing the front ends. [A fix for slow links](bug-produce-uncompressed-on-slow-link.md) caused it. No release has it.

**Symptom:** An input of 20 kB cost 8.6 MB on a link of 50 Mbit/s or more.

**Cause:** The first batch of 16 KiB started a bandwidth probe of a fixed size.

**Fix:** `produce` measures the link with its records. An input of 30 kB costs 57 kB, with TLS and the proxy's checks.

**Cost and limits:** The input waits for acknowledgements up to six times. A request that has stalled for 40 s still starts a probe of its own size.

**Test:** `TestProduceSendsLittleMoreThanItsInput`.
