# `--groups 010` means 8, and `--replicas 1` asks no question

**Found by:** a model that had not written the code, reading it.

**Symptom:** A topic got fewer groups than intended, or lost its redundancy without a warning.

**Cause:** The flag library reads a leading zero as octal. The confirmation covered only settings and groups.

**Fix:** Both counts are decimal, and a reduction to one replica needs a confirmation.

**Cost:** Scripts need `--force` for that reduction.

**Test:** `TestTopicCommandsSendWhatTheOperatorMeant`.
