# The latency alert was wrong for a target inside a bucket

**Found by:** a model that had not written the code, reading it.

**Symptom:** With a target of 200 ms, appends of 110 ms fired it.

**Cause:** The quantile is interpolated between bucket bounds.

**Fix:** The rule uses the exact count `pacelog_appends_slow_total`.

**Cost and limits:** One comparison per append.

**Test:** `alerts_test.yml`.
