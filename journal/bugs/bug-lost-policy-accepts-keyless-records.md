# A compacted topic accepted keyless records after a recovery

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** A metadata recovery lost a change from `compact` to `delete`. The topic reported `compact`, accepted keyless records, and
told `topic compact` that it had another policy.

**Cause.** Requests were validated by the merged settings, which have neither policy so that nothing is deleted.

**Fix.** Keys are required by the reported policy. `topic compact` names the lost change and the command that ends it.

**Cost.** Producers that relied on the lost change are refused until it is repeated.

**Test.** `TestTopicThatReportsCompactRequiresKeysAfterALostPolicyChange`.
