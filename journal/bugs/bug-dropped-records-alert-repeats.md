# `PacelogRecordsDropped` fired again without a drop

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** It returned five minutes after a failed scrape.

**Cause:** The rule took a series that was absent five minutes earlier for a new one.

**Fix:** It ignores an absence that a failed scrape explains, if the value is unchanged. A first attempt still ended and
fired again around the failed scrape itself, so the rule reads the last value of five minutes.

**Test:** `alerts_test.yml`.
