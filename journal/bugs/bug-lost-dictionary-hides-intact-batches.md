# A recovery lost intact batches with their dictionary

**Found by.** A model that had not written the code, damaging WAL pages before a recovery.

**How it showed.** Small compressed batches on intact pages were lost if the two WAL writes with their dictionary were damaged. Those writes are often adjacent, so one bad spot on the disk can hit both.

**Cause.** The decoder knew only those two copies.

**Fix.** A dictionary is made from eight consecutive entries, of which seven precede its first copy. A recovery's decoder keeps the last 16 entries, builds the dictionary from each possible start, and takes the one for which the
entry's checksum matches (`delta/rebuild.go`). If later samples are lost too, the result is a prefix, which decodes the entries that use only that.

More copies were rejected: they cost WAL bandwidth on every append, and any fixed number can be lost.

**Cost.** None outside a recovery. No format changes, so it also reads the WALs of earlier releases.

**Still open.** The batches are lost if the entries of which the dictionary was made are damaged too: `TestEntriesSurviveTheLossOfADictionaryWithAllItsSamples`. Their bytes are then nowhere in that WAL.
Two logs whose shared text differs have the same intact pages apart from checksums, so no decoder can return it. Only a WAL without dictionaries, or with one in every write, would avoid that.
The samples may also be in the node's segments, if they were flushed before the damage. A search there was not built.

**Test.** `TestLostDictionaryIsRebuiltFromItsSamples`.
