# A refused Metadata request discarded `acks=0` input uncounted

**Found by:** a model that had not written the code, as a lead that another reproduced on five nodes.

**Symptom:** Two nodes were cut off. A client sent one of them 201 batches with `acks=0` for a partition that it still led, and after the first asked for
a topic of the majority. One batch was stored, and none was counted as dropped.

**Cause:** The node refused that request with a reset, which discarded the unread input.

**Fix:** With `acks=0`, it closes only its output, and admits the remaining Produce requests as after a dropped batch. All 201 are stored.

**Cost:** Such a connection stays open for 5 s more unless the client closes it.

**Test:** `TestRefusedMetadataRequestDiscardsNoBatchWithAcksZero`.
