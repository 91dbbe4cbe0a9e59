# `user import` made a login of a header row

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. Two concatenated exports created the user `name`
with the password `password`.

## Cause

Only a first row with the password `password` was taken for a header.

## Fix

The standard header is skipped anywhere. Common labels, numbered columns and totals are errors that name the line, as is a row above the
first header. So is a first row without a digit in a file whose other rows have one, which covers most languages.

Requiring a header would decide the first row in every case, but would refuse the files without one that 0.3.0 accepts. A row with unknown
labels is therefore still a user if it is not the first row, if it has a digit, or if no row has one.

## Tests

`TestImportSkipsARepeatedHeader`, `TestImportRefusesARowThatMayNotBeAUser`
