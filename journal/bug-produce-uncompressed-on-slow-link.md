# `produce` was much slower than in 0.3.0 on a slow link

**Found by:** a model that had not written the code, testing clients. It is a regression.

**Symptom:** 30 MB of repetitive lines took 25 s at 10 Mbit/s, and 3 s with 0.3.0.

**Cause:** `produce` [stopped compressing](bug-produce-sends-snappy.md), so that the nodes can compress better, whatever the link.

**Rejected:** A decision for each batch, because a retry would then differ from its first attempt.

**Fix:** Before its first batch of 16 KiB or more, `produce` sends up to 8 MiB of padding to one node. Under about 45 Mbit/s, it compresses
such batches with gzip for the rest of the run. The load takes 1.5 s, with or without TLS.

**Cost and limits:** The measurement takes up to 1.5 s. A long round trip or a stalled node also counts as a slow link, and the nodes store
the batches as they are. A link that becomes slow later gets no compression.

**Tests:** `TestProduceCompressesOnlyForASlowLink`, `TestProducerTellsItsCompressorWhichNodeToProbe`.
