# `produce` was much slower than in 0.3.0 on a slow link

**Found by:** a model that had not written the code, testing clients. It is a regression.

**Symptom:** 30 MB of repetitive lines took 25 s at 10 Mbit/s, and 3 s with 0.3.0.

**Cause:** `produce` [stopped compressing](bug-produce-sends-snappy.md), so that the nodes can compress better, whatever the link.

**Failed attempt:** A probe with up to 8 MiB of padding, which [small inputs paid for too](bug-produce-uploads-padding.md).

**Fix:** `produce` sends the first 8 MiB of its records in samples that double from 128 KiB to 4 MiB, and waits up to 750 ms for each.
After a timeout, which means under about 45 Mbit/s, it compresses batches of 16 KiB or more with gzip for the rest of the run.
A retry may then have another codec than its first attempt, but nodes compare the records.

**Cost and limits:** The samples are not compressed: about 2 MB at 10 Mbit/s. A long round trip or a stalled node also counts as a slow link,
and the nodes store the batches as they are. A link that becomes slow later gets no compression.

**Tests:** `TestProduceMeasuresTheLinkWithItsRecords`, `TestProduceCompressesOnlyForASlowLink`.
