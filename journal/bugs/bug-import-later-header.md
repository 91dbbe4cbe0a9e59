# `user import` made a login of a later header in other words

**Found by** a model that had not written the code, testing imports of concatenated files.

**Symptom.** `Column1,Column2`, `login,passwd` and `Benutzer,Passwort` in the middle of a file became users with those passwords.

**Cause.** Only a short list of English labels was refused.

**Fix.** A row is refused by its form: a name without digits beside a password of a few plain words, in a file where most rows are not like that. Numbered labels, and the usual words for a name beside those for a secret, are refused in any file; a tester's `device_id,authentication_token` had passed the rule of form.
The message names the line, and a JSON line gives such a user on purpose. A random password that happens to be all letters passes if it has the length of 20 or more others.

**Rejected.** A dictionary alone misses the next language. Refusing every password of words would refuse ordinary small files. The first rule refused `correct-horse-battery`, so a label has at most 18 characters.

**Cost.** `carol,sunshine` among stronger passwords needs a JSON line. In a file where most passwords are plain words, a header in unknown words equals a user's row, and is imported.

**Tests.** `TestImportRefusesALaterHeaderInAnyWords`, `TestImportAcceptsPasswordsThatAreWordsLikeTheOthers`.
