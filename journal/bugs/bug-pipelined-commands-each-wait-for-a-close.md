# Pipelined Kafka commands each waited for a close

**Found by:** a model that had not written the code, reading the [fix for retransmitted commands](bug-retransmitted-command-precedes-its-close.md), which caused it.

**Symptom:** Of 3,000 pipelined CreateTopics validations from librdkafka, 1,643 exceeded a timeout of 12 s. None did before that fix, and none does now.

**Cause:** A connection reads its requests in turn, so the waits of 5 to 250 ms added up.

**Fix:** The wait counts from the socket's last input, plus the longest delay of an ACK. Commands that arrived together wait for at most 450 ms in all.

**Cost:** An HTTP command with old input does not wait either, which leaves no time to [parse a stream's reset](bug-cancelled-http2-command-runs-late.md). On macOS each command still waits for 5 ms.

**Test:** `TestPipelinedCommandsShareTheWaitForAClose`.
