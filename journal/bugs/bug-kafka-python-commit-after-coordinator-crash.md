# kafka-python's commit hangs after its coordinator has stopped (open)

**Found by** a model that had not written the code, testing clients.

**Symptom.** With kafka-python 3.0.12 and 3.0.13, `commit_transaction()` neither returned nor raised in 3 of 3 runs, 3 s after the coordinator had got SIGKILL. SIGTERM does the same to an idle producer.
KafkaJS, aiokafka and librdkafka pass. Nothing acknowledged is lost.

**Cause.** By its source, `Sender._maybe_send_transactional_request` looks the coordinator up after a refused connection, but never queues the request again.

**Fix.** None. The other nodes see only that FindCoordinator, which they answer correctly. The proxy was not tried. The manual names the limit.

**Test.** The expected failure `TestKafkaPythonCommitsAfterItsCoordinatorHasStopped`.
