# `group print-displaced` printed group -1

**Found by.** A model that had not written the code, testing recovery.

**Cause.** A displaced replica does not store its partition, and the placeholder reached the output.

**Fix.** The field is `null`.

**Test.** `test/recover_displaced_test.go`.
