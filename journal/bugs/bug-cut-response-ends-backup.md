# A response that ended early failed a backup at once

**Found by.** A model that had not written the code, testing backups under random kills.

**How it showed.** `backup create` exited with "unexpected EOF" when a node died in the middle of a JSON response.

**Cause.** The admin client reported a failed read of a JSON body as a decoding error, which nothing retries. Only binary bodies had an unknown outcome.

**Fix.** Both kinds are read first, by the same code.

**Test.** `TestResponseThatEndsEarlyHasAnUnknownOutcome`.
