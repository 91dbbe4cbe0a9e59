# Deleted keys returned from the replaced half of a segment

## How it showed

A model that had not written the code, testing storage, removed a manifest and one rewritten segment. A deleted key was then served for
good.

## Cause

A file that the compaction point divides keeps its replaced blocks. Only the manifest and the newer file said so.

## Fix

Each pass records the replaced prefix in that file's own header before it saves its progress. An extent that damage has cut short is always
rewritten, so that the replaced part is a prefix. The field follows the spans, where 0.3.0 has zeros and reads nothing.

## Rejected

Dropping every range that is not known to be compacted. After a lost manifest that would be most of an intact store.

## Cost

Two syncs per pass. A file from 0.3.0 gets the field with the group's next pass.

## Tests

`TestReplacedRecordsDoNotReturnWithoutManifestAndReplacement`

## The first fix ignored I/O errors

A model that had not written it saw by reading that a pass succeeded although the header's write or sync had failed. The pass now fails and
is repeated (`TestPassReportsAFailedWriteOfTheReplacedPrefix`). An unreadable header still stays unmarked until the next pass.
