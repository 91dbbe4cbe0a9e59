# The final refusal of a stored HTTP append says `unwritten`

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 answers the same.

**Symptom:** The retry of a stored append got 409 `sequence_too_old` with the outcome `unwritten`. A client that then sends it with a new sequence stores it twice.

**Cause:** The outcome describes only the refused request. The manual defines it so, and says of `sequence_too_old` that an earlier copy may exist.

**Failed attempt:** The outcome became `unknown` for `sequence_too_old`, `fenced_epoch` and a refusal of an earlier sequence by the topic's settings.
But `unknown` means that the request may still be written, and the manual tells a named producer to retry it. Such a client would repeat a final refusal without end.

**Result:** The attempt was undone. The answer is true as documented.
