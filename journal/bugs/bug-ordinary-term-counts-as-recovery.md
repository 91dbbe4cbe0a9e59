# Term 65,536 counts as a recovery

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, an ordinary election of that term recorded a recovery, which relaxes the check of producer sequences.

**Cause.** The generation is the term divided by 65,536.

**Fix.** From cluster version 4, a leader's entry records a recovery only if its term is 65,536 or more above the previous leader's. Stored producers, histories
and catalog versions still derive their generation from the term. A first attempt tested the replica IDs instead, which a restore does not advance.

**Cost.** None. Version 3 keeps the old rule, because 0.3.0 must apply the entry alike.

**Test.** `TestOrdinaryElectionStartsNoGeneration`.
