# An equal event from franz-go 1.22.0 or 1.22.1 is taken for a retry

**Found by:** a model that had not written the code, reading that client's changelog. Release 0.3.0 has it too.

**Symptom:** franz-go 1.22.1 cancelled a stored record during a leader change. Its next record had the same value, and was acknowledged and never written.

**Cause:** [Timestamps were compared](bug-fingerprint-timestamps.md) for versions before 1.22, but the client reuses sequences until 1.22.2.

**Fix:** The comparison covers every version before 1.22.2, its pseudo-versions included.

**Cost:** An application that builds its own batches with those versions must repeat their timestamps in a retry.

**Test:** `TestTimestampsAreStableOnlyForKnownClients`.
