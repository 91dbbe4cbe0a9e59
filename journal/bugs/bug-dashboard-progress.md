# Catch-up progress ran backwards

**Found by:** a model that had not written the code, using the dashboard in a browser.

**Symptom:** It began at 85%.

**Cause:** A replica whose gap was not known yet counted as fetched.

**Fix:** The tile shows the replicas and bytes that are left, and its bar shows the replicas in step.

**Cost and limits:** The bar moves late.

**Test:** `TestDashboardCountsNoReplicaAsFetchedBeforeItsGapIsKnown`.
