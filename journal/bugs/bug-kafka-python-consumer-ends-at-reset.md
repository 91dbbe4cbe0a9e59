# A kafka-python consumer with TLS ends while a node is cut off (open)

**Found by** a model that had not written the code, testing clients with TLS. Release 0.5.0 has it too.

**Symptom.** Each of three nodes in turn was cut off from its peers for 8 s. `poll()` of kafka-python 3.0.13 raised `ConnectionResetError` in 4, 2 and 0 of 6 consumers. Nothing is lost.

**Cause.** An isolated node resets a connection as soon as it accepts it. If that precedes the client's `wrap_socket`, the exception escapes the code that makes connection errors retriable.

**Fix.** None yet. With TLS, the node could reset only after the client's first bytes. That is untried.

**Test.** None.
