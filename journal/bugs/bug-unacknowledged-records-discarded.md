# A closing connection discards `acks=0` records uncounted

**Found by:** a model that had not written the code, testing deployments.

**Symptom:** After one partition's leader moved, a kafka-go writer lost records of other partitions, and the metric of
dropped records missed them.

**Cause:** Five seconds after a dropped batch, the node stopped reading and discarded input for 250 ms. kafka-go never
reads such a socket, so it had kept writing. A stopping node did the same.

**Fix:** If a connection's last Produce had `acks=0`, the node serves everything that has arrived and resets it between
two requests, so that the client's next write fails. Only requests on the wire at that moment are lost uncounted; the
protocol cannot show those.

**Cost:** A client whose input never runs dry keeps the connection, and its drops are counted.

**Test:** `TestClosingConnectionDiscardsNoRequestWithAcksZero`.
