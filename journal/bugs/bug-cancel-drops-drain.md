# Cancelling a decommissioning ended an earlier drain

**Found by:** a model that had not written the code, reading it.

**Symptom:** The node became active.

**Cause:** A node has one state.

**Fix:** The node record has `was_drained`. The first version missed that a node compares its record with its own
description, and would have registered ten times a second.

**Cost and limits:** A 0.3.0 metadata leader ignores it.

**Test:** `TestCancelledDecommissionKeepsAnEarlierDrain`.
