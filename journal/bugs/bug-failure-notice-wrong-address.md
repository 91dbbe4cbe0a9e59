# A failure notice leaves a rack consumer with a wrong address

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** After a node had paused for 5 s, librdkafka consumers in its rack received nothing from some partitions.

**Cause:** The notice moves a silent node's ID to a live node's address. When the leader preferred the resumed node
again, the client reached the substitute, which sent it back without an error, so nothing refreshed the address.

**Fix:** A response that names a preferred replica to librdkafka also carries its address.

**Cost:** About 40 bytes in such a response.

**Test:** `TestLibrdkafkaGetsTheAddressOfItsPreferredReplica`.
