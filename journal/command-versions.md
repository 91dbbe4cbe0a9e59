# Versions instead of waiting for TCP closes

## Problem

A command can be delayed on its client's link, time out, and arrive after a later one. `retention.ms=1000` then deletes records that `retention.ms=-1`
had been set to keep, or a deletion removes a recreated topic. Release 0.4.0 guessed which requests had been given up: it slept for 5 to 250 ms to let a FIN arrive,
detected pauses, and treated a request that had waited over 500 ms differently, with [tickets and digests](bugs/bug-delayed-commands.md). A lost FIN, a proxy or a late
HTTP/2 stream reset defeated each guess, because the node then receives exactly what a waiting client sends. The same waits
[skipped an asynchronous offset commit](bugs/bug-unanswered-commit-skipped-at-close.md) that a close followed, in 12 of 12 rewinds.

Only the client knows when it issued a request, so the request must say it.

## What a version is

| Option | Verdict |
|---|---|
| A counter in each record | Needs a new format, so nothing is safe before finalization. Absent entities need counters that never go, and an import of 500 users needs 500 versions. |
| The offset of the entity's record, compared for equality | No new format. But nodes that have read a compacted log disagree about absent entities and removed grants, so one node's ETag could be refused for ever. |
| A table in the leader's memory, valid for one term | Every election would refuse every waiting command. |
| Hashed slots | Bounded, but unrelated commands collide. |
| **A position in the metadata log, current until a later record names the entity** | Chosen. One value serves a list, a multi-entity command and a Kafka connection. Only the leader's comparison counts, so nodes need not agree. |

The catalog derives the entities of its last 8,192 records from the log. An older version, or one from before a compacted offset, is outdated, which costs one more read.
A command without an effect writes its entity's present record, or a tombstone, again; release 0.4.0 reads those. So does one that finds nothing to delete,
since "no such grant" must also stop a delayed grant. The ETag has a random origin (a founder's incarnation, mixed with the recoveries' IDs) and the generation, because restores and recoveries reuse offsets.

The price is that an ETag also changes with unrelated commands, although the old one stays valid. A topic's deletion rewrites the settings record, and so outdates the settings' version.

## Which changes need one

The first idea was "any change that names a retention setting". It would also have broken scripts that lengthen a retention. The leader instead compares the
configurations when the command runs, so a delayed "two days" that has become a shortening is refused too.

A command without a version gets the node's own for each attempt, which stops a copy in a peer's TCP queue. After a mismatch it is sent again while its client is connected.
Refusing it after a delay, as before, needs a threshold and failed parallel grants during elections.

**A wrong guess:** the ticket's round trip looked like pure cost. It also found a dead leader before a creation or deletion was sent to it, and without it those had an unknown outcome.
Every command is now sent again after an attempt without an outcome, with the same version, so at most one attempt runs.

## Kafka

A connection has the version at which it was accepted, and each of its own changes advances that for the topic. Later responses cannot advance it, because a client may pipeline.
A change that deletes nothing runs on an outdated connection but does not advance it; otherwise it would admit the deletion behind it.

- The refusal closes the connection without a response. With three nodes, Java's admin client and kadm repeat the request unnoticed; librdkafka reports `_TRANSPORT`, and its next call succeeds.
  An error code was not tried: none is retried for all of these requests, and only a new connection shows that the next request is recent.
- Each node used to name itself as the controller, so one client's changes could travel over several connections and outdate each other. All now name the metadata leader.
- **Failed attempt:** DeleteRecords first had the same rule. It goes to the partitions' leaders, so librdkafka failed in 5 of 5 cycles of create, alter and truncate by one client.
  It is now refused only if the name's topic was deleted since, or by the partition's own version (see below).
- Closing all idle connections at each change would spare librdkafka the error, but producers use the same connections. It was not tried.

- **A cost that the first tests missed:** sarama and kafka-python send AlterConfigs to any node, so one client's own changes outdate its other connections. Of 16 shortenings by sarama
  on three nodes 8 failed once or twice, and 5 of 12 by kafka-python; kafka-go had no failure. The node receives the same bytes as from a client that has given up the request and
  continued on another connection, so neither the client ID nor the address can exempt it. Exempting the topic's creation would spare the commonest script, but let a delayed change hit a topic that was created after it.
  [No other evidence is safe either](waiting-admin-clients.md).

## Deletions outside the catalog

Two requests delete records without a catalog record, and each lost acknowledged records on real processes.

**A compaction** was checked once, on the local catalog of the node that took it. With that node cut off for 3 s, `retain_bytes=0` ran after `compaction.retain.bytes` had been raised, and left 1 of 20 records.
Repeating it did not outdate the first copy either. It now starts with a command without an effect, and each group's leader checks that command's version on a confirmed catalog.
The price is that it needs a metadata leader. Comparing with the settings version in the group's log would not, but only a change of settings raises that, not a repetition.
A compaction that keeps at least the topic's setting is harmless at any time, so its groups check no version.

**DeleteRecords for offset -1** deleted what was appended after its successful repetition. The partition's leader now remembers when it last served DeleteRecords, and for which connection.
It refuses -1 on a connection that is older than another one's deletion, or than its own leadership, unless it is the group's first leader. A client sends all of a partition's requests
over one connection, so its own calls do not outdate each other. A record in the group's log would spare the refusal after a leader change, but needs a format and a write for deletions without an effect.

A limit that the topic's policy does not use first needed no version. A delayed `retention.ms=1000` could then replace `-1` on a compacted topic, and take effect when the policy was changed. Limits now count under any policy.

**A lost setting** is a limit that the groups have stored and a recovered catalog lacks. Any command that named the setting ended it, but the metadata leader compares only with the catalog.
With `retention.ms=-1` lost and 1000 shown, a PATCH of 1000 without a version answered 200 and left 0 of 10 records on real processes. So did an outdated Kafka connection.
Such a command now ends only a lost value that deletes at least as much, so a script can still repeat the lost change. Otherwise a group's leader reports the setting, and the outcome is
unknown, because the catalog has changed by then; Kafka closes the connection. An exact 428 would need a call to every group before each change. Requiring a version for every limit of a topic
from before a recovery needs no call, but would never end. The first attempt to reproduce it failed: every node holds the metadata log, so the records must come from a fenced copy.

## Offset commits

OffsetCommit has no version, and a delayed commit has the bytes of a live client's rewind, which must be stored. An unanswered commit may take effect at any later time, so storing it
breaks no promise, while skipping it lost the last commit of consumers that exit. Arrival sequences, the accept queue's poll and the table of deletions are gone.
Requests for one offset still keep the order in which the node has read them, and generations still fence members. A deletion or a static join still checks, without waiting, whether its connection is closed.

That was not enough for a consumer that pipelines commits and exits. Its kernel resets the connection at the first response, the second cannot be written, and the third commit was dropped in 40 of 40 runs.
A reset now ends no connection at the response to OffsetCommit or Heartbeat. Ignoring it for every request would also admit the Produce requests that their client repeats elsewhere.

## Beside release 0.4.0

Its leader ignores a version. Refusing changes until the leader is upgraded would have stopped the rolling restart itself. Until finalization a node therefore takes that leader's
ticket, checks the version on a catalog that is at least as new, and lets the ticket cover the rest. That leader marks a command without an effect by a lone `next-group` record, which outdates every version.
A new leader issues tickets that stand for log positions. Under the old leader, two simultaneous changes with one version can both succeed; a delayed one cannot.
All this is in `node/metadata/command_ticket.go`, which can go with support for that release.
