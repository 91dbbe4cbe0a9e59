# aiokafka failed to fetch offsets under a new right

**Found by** a model that had not written the code, testing Kafka clients, as a lead that another reproduced on five nodes.

**Symptom.** A right on a topic was granted while two nodes were cut off. `committed()` raised a non-retriable `KafkaError` for 7 of 16 consumer groups,
and for none after the fix.

**Cause.** A coordinator that may have missed a right answers `COORDINATOR_NOT_AVAILABLE`. aiokafka reads only the partitions' codes of an OffsetFetch response,
and does not retry that one.

**Fix.** Below version 8 the partitions get `NOT_COORDINATOR`. The group's code and librdkafka's codes are unchanged.

**Test.** `TestOffsetsOfAnUnconfirmedRightGetAGroupError`.
