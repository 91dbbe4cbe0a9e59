# Term 65,536 counts as a recovery

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, an ordinary election of that term recorded a recovery, which relaxes the check of producer sequences.

**Cause.** The generation is the term divided by 65,536.

**Open.** No fix was tried: stored producers, histories and catalog versions all derive it that way. It takes 65,536 elections of one group.

**Test.** `TestOrdinaryElectionStartsNoGeneration`, an expected failure.
