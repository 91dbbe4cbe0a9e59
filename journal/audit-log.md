# The audit log

## Problem

A topic's deletion, DeleteRecords, changes of users and ACLs, and denied reads left no trace.

## Where events go

| Option | Outcome |
|---|---|
| An internal topic | Replicated, but it fails exactly when the cluster is in trouble, a flood of failed logins becomes a flood of appends, and an operator can delete it |
| Inside the metadata log | Has only commands, and compaction removes them |
| A file in the data directory | Competes with the WAL for a full disk, and is lost with the disk |
| **The node's log, or a rotated file** | Chosen. Existing collectors ship both, and the log's bounded queue never blocks |

The cost is that a crash between a commit and its line loses the line. Writing an intent first and syncing it would make every command wait for a disk that is not the WAL's.

## Floods

Any client can cause refusals at the rate of its link. A plain rate limit lets one client hide all others. Instead the first refusal of each
principal, host, operation and resource in 10 s is written at once, and its repetitions as one count. Up to 500 are tracked, which is about 150 KB per burst
in a queue of 1 MiB, so changes still fit.

## Secrets

A command is logged through `Command.GetRedacted`, because users, restores and callers carry verifiers. A failed login logs its name only if that user exists:
an unknown name is often a password in the wrong field.
