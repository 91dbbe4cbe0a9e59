# `topic delete` says that an existing topic does not exist

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** The command went to a node that had missed a recreation, and reported that the topic does not exist.

**Cause:** It deletes the ID that it has described. Another ID got the message for an unknown name.

**Fix:** The message says that the topic has been created again and was not deleted. The code stays `not_found`, which
is true of the requested ID.

**Test:** A refusal case in `internal/controller/plan_test.go`.
