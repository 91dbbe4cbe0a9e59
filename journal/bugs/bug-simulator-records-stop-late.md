# The simulator took the election after its own stop for flapping

**Found by:** the simulator, in four of 32,000 seeds.

**Symptom:** The one-minute rule failed for "leader unreachable", just after the simulator had stopped that leader for an upgrade.

**Cause:** That stop hands nothing over, and counted as a fault only once the process had closed its files. The election came first.

**Fix:** It counts from the call of `Stop`.

**Cost:** Elections are exempt during the stop too.

**Test:** None of its own. The four seeds pass.
