# New tokens were refused after the rotation of a key without an ID

**Found by** a model that had not written the code, reading it.

**Symptom.** If the token or the issuer's key has no `kid`, tokens of a new key got a final refusal until the next periodic load, up to five minutes later.

**Cause.** Only a token without any candidate key caused a load, and without an ID the old key is always a candidate.

**Fix.** A failed signature causes a load too, unless the token names a known key.

**Cost.** The refusal of such a token waits up to 5 s for that load, as that of an unknown ID does, and is retriable while the issuer is down.

**Test.** `TestRotationOfAKeyWithoutAnIDRefusesNoNewToken`.
