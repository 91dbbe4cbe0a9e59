# Loaded offsets exceeded the memory limit

**Found by** a model that had not written the code, reviewing memory: a node that takes over many nearly full partitions of `__consumer_offsets` must load them, whatever its budgets say.

**Cause.** The limits admit 2.7 million offsets. Each was an 88-byte slot of a Go map with its own copy of the topic's name, and with up to 64 bytes of metadata. That is more than a `memory-limit` of 512 MiB if one node leads all 16 partitions.

**Fix.** A consumer group keeps its offsets in sorted chunks of 48-byte entries (`coordinator/offset_table.go`). The topic, partition and log group are interned once for all consumer groups.
Small metadata stays in memory up to 2 MiB per offsets partition. The rest is read from the log, as large metadata already was. A real node now holds 850,000 offsets in 45 MB.

**Rejected.** One sorted slice makes 40,000 insertions quadratic. A slice per topic saves nothing for topics of one partition. Evicting whole consumer groups would put a log read into commits.

**Cost.** A lookup is a binary search. Beyond about 20,000 offsets with metadata in one offsets partition, OffsetFetch reads the log.

**Tests.** `TestLoadedOffsetsFitTheMemoryLimit` was an expected failure. It keeps its 64 bytes per offset, and now has 200,000 offsets instead of 20,000, because it also counted the 0.8 MB of an empty server.
`TestSmallOffsetMetadataBeyondItsBudgetStaysInTheLog`, `TestOffsetTableActsAsAMap`.
