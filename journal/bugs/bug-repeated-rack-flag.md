# `safe-to-stop` checked only the last `--rack`

**Found by:** a model that had not written the code, testing the operator's procedures.

**Symptom:** `node safe-to-stop --rack a --rack b` exited with 0 in a cluster of three racks. `drain` and `undrain` share the flag.

**Cause:** A string flag keeps its last value.

**Fix:** The three commands reject a repeated `--rack`. The other flags that take a set of nodes, groups or settings already collect every occurrence.

**Test:** `TestNodeSelectionRejectsARepeatedRackFlag`.

This special case was later replaced by one check for all flags; see [ignored-input.md](../ignored-input.md).
