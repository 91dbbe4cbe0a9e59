# Batches with many headers exceeded the memory limit

**Found by.** A model that had not written the code, reviewing the codec.

**How it showed.** Batches of 2 MB with 1,000 empty headers per record took 378 MiB each to encode. The nodes exceeded their limit, and again after a restart without clients, because they then encode the same batches.

**Cause.** The columnar encoder bounded the values inside documents, but not the records and headers. An empty header takes 2 bytes of input and about 200 of columns.

**Fix.** A block turns at most 65,536 records and headers into columns. The batches beyond that stay opaque, like compressed ones, and go through zstd. Every release since 0.3.0 reads that.

**Rejected.** Refusing such batches. They are valid, and some are already stored.

**Cost.** Only blocks with under 32 bytes per record and header can reach the bound. The rest of such a block compresses as with zstd alone. Decoding a block that an earlier release wrote still takes memory in proportion to its headers.

**Test.** `TestMemoryOfManyHeadersAndRecordsIsBounded`.
