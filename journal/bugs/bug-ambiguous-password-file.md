# A trailing space or a title became a new password

## How it showed

The model that fixed the import found it with variants of a password file. After `user rotate`, the password without the space was refused.

## Cause

`--new-password-file` stored the first line as it was.

## Fix

It refuses spaces around the password, text that is not UTF-8, and a regular file with a second line. `--password-file` is unchanged, so
existing logins work.

## Tests

`TestNewPasswordFileMustBeUnambiguous`
