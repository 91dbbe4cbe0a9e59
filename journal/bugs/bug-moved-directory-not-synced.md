# A power loss after a move lost old records

**Found by.** A model that had not written the code, testing the operator's procedures.

**How it showed.** Directories were moved with `cp -a`, and the power failed 10 s after the nodes were ready. 20,200 of 25,001
records were lost.

**Cause.** Stores take the files that they find for durable.

**Fix.** A node that starts from a copy syncs all its files first.

**Cost.** One sync per file at such a start.

**Tests.** `TestCopiedDirectoryIsSyncedAtTheStart`.
