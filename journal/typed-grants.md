# Typed, literal grants

## Problem

Every ACL was a prefix of topic names and consumer group IDs. A model that evaluated pacelog as a Kafka replacement granted `shipments` and could read `shipments-pii`; a grant for the consumer group `invoicing` opened the topic `invoicing-salaries`.

## The record

An ACL's JSON is its record's key, so a stored one can be removed only by a tombstone with the same bytes.

| Option | Outcome |
|---|---|
| Rewrite stored ACLs as a topic prefix and a group prefix at finalization | One model, but up to 200,000 ACLs double, the limit per user can be exceeded, and old backups need the same code |
| **Add a `resource` member, and keep the old form as the type `any`** | Chosen. Old keys do not change |

Kafka's model fits the same key: further values of `type`, and a member for a denial that is omitted when it is false.

## Older releases

They ignore unknown members, and would read a typed ACL as one on the empty prefix, which opens everything. There were three such paths.

| Path | Guard |
|---|---|
| The log | Typed ACLs need cluster version 5 |
| A new node forwards the command to an old metadata leader | The receiving node checks the version too |
| An old `backup create` decodes the catalog and saves it again | Typed ACLs have their own array, which it drops |

## The command line

Keeping `acl add USER RIGHT NAME` as a prefix would have kept the surprise, and requiring `--type` would have broken every script. It now means one topic, so a script that relied on the prefix gets a denial instead of too much access.
`''` keeps its meaning, because no topic has that name. `acl remove` does not fall back to a stored prefix: a repetition after an unknown outcome would remove a second ACL.
