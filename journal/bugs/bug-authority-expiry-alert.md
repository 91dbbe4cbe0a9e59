# The authority's expiry fired no alert

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** Logins failed while the metric reported two years.

**Cause:** The metric read only the node's certificate.

**Fix:** It is the earliest expiry on the longest-lived verified chain.

**Test:** `TestExpiryIncludesTheAuthority`.
