# `user import` makes logins of headers with short labels

**Found by:** a model that had not written the code, trying to break the fixes for clients.

**Symptom:** The rows `truck,secret`, `vin,pass`, `depot,pwd` and `username,password2027` became logins.

**Cause:** A short label counted only beside a known label for the name, and a numbered one never.

**Fix:** A row without digits whose password is such a label is a possible header, as is a numbered password label
beside a name label. This remains a list of words, because CSV does not mark headers.

**Cost:** A real user with such a password is treated as a possible header too.

**Test:** `TestShortAndNumberedPasswordLabelsArePossibleHeaders`.

**Limit:** `truck,secret` still becomes a login. Nothing tells it from `alice,secret`, which is accepted on purpose.
`TestLaterRowWithASecretLabelIsAPossibleHeader` is an expected failure.
