# Two directories that moved at once never voted again

**Found by.** A model that had not written the code, testing membership changes.

**How it showed.** Each waited for the other's confirmation.

**Cause.** Each knew only the other's old address, and an unconfirmed replica received no catalog.

**Fix.** Nodes now copy a newer catalog from any peer, which brings the addresses. Nothing else was needed.

**Tests.** `TestTwoDirectoriesMoveToNewAddressesAtOnce`.
