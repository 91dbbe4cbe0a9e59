# `user import` made user names of passwords

**Found by** a model that had not written the code, testing imports of exported spreadsheets.

**Symptom.** A file without a header and with the columns password,name was imported, and `user list` showed the passwords.

**Cause.** Many passwords are valid names, and only a header showed the order of the columns.

**Fix.** A CSV file without a header is refused if its second column could be the names, and either the first looks more like generated passwords
or only the second has a common prefix. The error quotes no value.

**Regression.** Another such model showed that the first rule refused 1,000 VINs with random passwords, a few of which did not look generated, and that one
repeated name ended the check. The first column now needs more than twice as many generated values, and a tenth of the rows may be irregular.

**Cost.** A correct file with random names and weaker passwords needs the header `name,password`.

**Open.** `hunter2,alice` is a valid row in both orders, so no rule on the values can decide it. Requiring a header would, but would refuse every file without one that 0.3.0 accepts.

**Tests.** `TestImportRefusesPasswordsInTheFirstColumn`, `TestImportComparesColumnsByAClearMajority`. Expected failure: `TestImportRefusesSwappedColumnsThatLookAlike`.

**Resolution:** A CSV file now needs a header, which gives the order of the columns and the delimiter. That deleted the comparison of columns and the labels in a dozen languages.
Only the checks for a spreadsheet's placeholders and totals remain, because a header says nothing about those. A later header in other words, such as `device,secret`, now becomes a user.
`TestImportRefusesACSVFileWithoutAHeader`.
