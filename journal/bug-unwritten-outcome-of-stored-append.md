# The final refusal of a stored HTTP append says `unwritten`

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has it too.

**Symptom:** The retry of a stored append got 409 `sequence_too_old` with the outcome `unwritten`. A client that then sends it with a new sequence stores it twice.

**Cause:** The outcome described only the refused request. After a final refusal, no retry can reveal an earlier attempt.

**Fix:** The outcome is `unknown` for `sequence_too_old` and `fenced_epoch`, and for a 400 or 413 by the topic's settings if the sequence is before the producer's last.
A retriable refusal, or one for a missing right, still describes only its own request.

**Cost:** Those answers are also `unknown` for an append that was never stored. The status, not the outcome, says whether to retry.

**Test:** `TestFinalRefusalOfAStoredAppendHasAnUnknownOutcome`.
