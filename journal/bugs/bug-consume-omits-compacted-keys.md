# `consume` omitted live keys and exited with 0

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. Every key got a new value while the output was
blocked, and compaction removed the old ones.

## Cause

The command stopped at the log end that it saw at its start. The surviving records were past it.

## Fix

If a range had offsets without records, the command asks for the log end again and reads on. Kafka's protocol does not tell the compaction
point, so this can print more than necessary; a filtered read uses HTTP, and stops at that point. After 10 extensions of one group, the
command fails. Records that retention deletes before they are read now give exit code 1, where they gave only a warning.

## Tests

`TestConsumePrintsEveryKeyWhenCompactionOvertakesIt`, `TestConsumeCommandWarnsOfRecordsDeletedAheadOfIt`
