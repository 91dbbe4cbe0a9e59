# `user import` made logins of placeholders and footers

**Found by** a model that had not written the code, testing imports of exported spreadsheets.

**Symptom.** `truck-2,#N/A` became a login that could append under the ACL `truck-*`. So did `NULL`, and footers such as `Gesamt,1` became users without rights.

**Cause.** The checks looked for headers, and for totals with an English label.

**Fix.** A CSV password that is a spreadsheet's error or a null marker is an error. So is a row whose name has no digit, and whose password is a date or the number of users above it.

The first list lacked masks, `0`, `FALSE` and Spanish errors, as another such model showed. It remains a list.

**Cost.** Such a password must be given as JSON Lines.

**Test.** `TestPlaceholdersAndFootersAreNoLogins`.
