# A silent leader's groups had size 0

**Found by:** a model that had not written the code, using the dashboard in a browser.

**Symptom:** A topic's stored bytes were too low.

**Cause:** The API did not tell a missing report from zeros.

**Fix:** A group has `is_unreported`, for which the dashboard and `topic describe` show a dash.

**Test:** `TestGroupOfASilentLeaderIsUnreported`, `TestDashboardLoadsASlowListAndSumsNoUnreportedSize`.
