# The cluster version

## Problem

Release 0.2.0 skips unknown entry kinds and takes unknown WAL records for damage. A new format that reached such a node
would make replicas differ, or quarantine its data. Its peers' releases were guessed from the length of their heartbeats.

## Decision

The format number in the identity file is the node's cluster version. `finalize-upgrade` commits it to the catalog. A
node raises its file when it sees the version in its catalog or in any peer's frame, and only then writes new formats.

| Question | Options | Choice |
|---|---|---|
| How is a member known to be upgraded? | It registers its version in the catalog; or it says so in its handshake | The handshake. A 0.2.0 metadata leader drops the new field, so the node would register forever. A node that has rolled back would not remove it. The cost: a stopped member blocks the finalization |
| A leader finalizes before its follower has the catalog record | Two rounds of finalization; reconnect with a new protocol version; the version in every frame | Every frame, for 2 bytes. Two rounds stall if a node dies between them, and reconnecting starts elections. The receiver holds such frames, up to 16 MiB, until its identity file is durable |
| An unknown entry kind | Skip it; stop the node; refuse the entry | Refuse. It is never stored or acknowledged, and a WAL that holds one stops the start |

The simulator starts a fifth of its seeds with the previous formats, rolls nodes forward and back, and asks for the
finalization throughout.

## A second cluster

A wiped sole seed founded a second cluster if `cluster init` arrived before a member had dialled it again, which takes
up to 250 ms, or 1 s more after a lost SYN. A node now listens for 1.25 s before it founds one. Where no member can reach
it, only outside knowledge helps: the `cluster-id` setting.

## An intact WAL that cannot be replayed

Every replay error used to count as damage. With a correct checksum the cause is software, and is the same on all nodes,
so all of them quarantined their replicas together. The node now refuses to start and changes no file.
