# A recovery read nothing from a WAL without its manifest

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** One flipped bit lost all records that were only in intact WAL files.

**Cause.** Only the manifest gave the order of the files.

**Fix.** Every sector names its record's position, which gives each file's generation. Files that lie wholly inside one record are
ordered by trying its checksum, for up to five.

**Tests.** `TestSalvageNeedsNoManifest`.
