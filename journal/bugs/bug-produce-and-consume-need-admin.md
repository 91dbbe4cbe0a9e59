# With `--server`, `produce` and `consume` needed the admin right

**Found by:** a model that had not written the code, following the manual.

**Symptom:** With `PACELOG_SERVER` set, a user with rights on the topic was refused.

**Cause:** The commands took the Kafka addresses from the admin API's list of nodes.

**Fix:** A topic's description has `kafka_addresses`, which Kafka's Metadata gives to the same users. The commands use it if the list is forbidden.

**Rejected:** Opening the list of nodes would disclose their state. Guessing a port from `--server` fails behind a proxy.

**Cost:** One refused request for such a user. The list is still asked first, because older nodes lack the field.

**Test:** `TestProduceAndConsumeThroughServerNeedNoAdminRight`.
