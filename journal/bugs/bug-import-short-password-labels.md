# `user import` makes logins of headers with short labels

**Found by:** a model that had not written the code, trying to break the fixes for clients.

**Symptom:** The rows `truck,secret`, `vin,pass`, `depot,pwd` and `username,password2027` became logins.

**Cause:** A short label counted only beside a known label for the name, and a numbered one never.

**Fix:** A CSV row without digits is a possible header if its password is up to 24 characters of plain words, in any script.
So is any row whose password is a label such as `secret` or `api-key`, a numbered password label beside a name label, and a
first row without digits that other rows follow. The first attempt, a list of words, left out `secret` to accept
`alice,secret`, which nothing tells from a header.

**Cost:** A real user with such a password must be given as JSON Lines.

**Test:** `TestShortAndNumberedPasswordLabelsArePossibleHeaders`, `TestLaterRowWithASecretLabelIsAPossibleHeader`,
`TestFirstRowWithoutADigitNeedsAHeader`.

**Limit:** CSV does not mark headers, so an unknown label with a digit or a hyphen still counts as a password.
