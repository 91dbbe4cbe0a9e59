# Erased values stayed in retained WAL files during an overload

## How it showed

The audit's `deferred-erasure` scenario found it, and its check was then narrowed to segments.

## Cause

Materialization read one small window per round, and each round waited behind the flush. A quiet group's batches were also copied forward
into later WAL files, which a later deferral retained.

## Fix

Urgent rounds read up to 1 MiB. From a quarter of the lag on, unfinished materialization counts as a backlog, which slows appends. The same
applies when dead space exceeds twice its allowance. Groups with a deadline sync instead of copying forward. The audit searches every file
at the deadline again.

## Failed attempt

Without the backlog, three of nine group counts still missed the deadline.

## Cost

During such an overload appends are slower, and the node may count as overloaded. So it is after a short lag is first set on a node with
many references.

## Tests

`TestRetainedFilesMeetTheErasureDeadlineDuringOverload`
