# A repeated restore ignored other flags

**Found by.** A model that had not written the code, testing backups.

**How it showed.** A second `restore` with another `--set` or `--replicas` exited with 0, and the topics kept the first run's values.

**Cause.** The controller took any first step with the same backup ID for a repetition.

**Fix.** It refuses an option that a restored topic does not meet. A repetition without flags continues as before. Applying
the new values was rejected: retention may already have acted on the old ones.

**Cost.** After a topic has been altered, the first run's flags are refused too. A 0.3.0 metadata leader does not check.

**Test.** `TestRepeatedRestoreRefusesOtherOptions`.
