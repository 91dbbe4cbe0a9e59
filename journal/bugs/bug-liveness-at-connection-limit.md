# `/healthz` failed at the connection limit

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** It answered 503 on a working node with 10,000 connections.

**Cause:** Every request on an excess connection was refused.

**Fix:** `/healthz` and `/metrics` are answered, and the connection is then closed.

**Cost and limits:** Beyond 64 simultaneous excess connections, sockets are still closed unread.

**Test:** `TestLivenessAndMetricsAnswerAtTheConnectionLimit`.
