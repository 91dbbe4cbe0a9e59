# Intact volumes need a recovery after one start without them

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, two of three nodes started on empty directories, then got their volumes back. No group elected a leader.

**Cause.** The third node retired an incarnation when it met the next, so both volumes were quarantined.

**Fix.** A new incarnation is provisional until a witness sees it in a membership. It has no writes to witness until then, so the witness's
WAL keeps the position of the predecessor. A returning volume is checked against that position like any restart. If a third node
shows it as retired, the query is repeated with the volume's boots, which selects that position. No format changes.

**Wrong guess.** A recovered group was expected to add the new incarnation at once. Without a metadata leader it does not, and the returning
volumes could have formed the former majority. Any recovery now retires all predecessors.

**Cost and limits.** A node of an earlier release retires at once, as before.

**Open.** If the metadata group keeps its majority, the empty node joins it within a second, and its volume is retired. Groups that had a majority
on such volumes need `group recover`, which returns every record. Admitting the volume later needs a stored position for each retired
incarnation, which is a new format. It is also unsafe as it stands: a recovery or a topic's deletion may by then have taken
the new incarnation's answer as proof that the old replicas are gone, and nothing records that.

**Tests.** `TestMajorityResumesAfterAStartOnEmptyMountPoints`, `TestVolumeReturnsBehindABrokenLinkToItsWitness`,
`TestSnapshotIsRefusedAfterAStartOnEmptyMountPoints`, `TestVolumeIsRefusedAfterARecoveryWithoutIt`.
`TestVolumeReturnsAfterItsSuccessorHasJoinedAnotherGroup` is an expected failure.

A model that had not written the fix showed that any data group with a leader also adds the new incarnation, within 100 ms. The fix therefore covers only
clusters in which every group of those nodes loses its majority. Waiting for the catalog would delay a disk's replacement during an outage of the metadata group.

## The open part, closed

| Option | Verdict |
|---|---|
| Refuse to start on an empty directory | A replaced disk must rejoin by itself, and nothing on the node tells the two cases apart |
| Keep the successor out while a group needs its predecessor | One dead single-replica group would keep every other group of that node short of a replica |
| Recover from the quarantine automatically | A recovery finalizes upgrades and fences; it must stay an operator's decision |
| **Witnesses keep the position of each superseded disk** | Chosen. It also deletes the provisional state and its polling |

Retirement on joining was never needed by consensus: each incarnation is its own member, and a returning one is a node that was down while its replicas moved.
What relies on a disk's loss is a recovery and a topic's deletion, so those two retire all superseded disks. The position record gains a tagged field at version 5.
Before that, and on an earlier release, a restarted witness takes a superseded disk for retired, which is the safe side.

The simulator swaps a volume and its mount point up to four times. The test of a deletion without the volume fails without the retirement.

## Unrelated deletions and recoveries

Any deletion or recovery retired every superseded disk, so a sole replica on a returning volume needed `group recover` because another topic had been deleted.
Two changes end most of that. A node on a [bare mount point](bug-bare-mount-point-hides-acknowledged-appends.md) no longer joins, so its volume is not superseded.
And a witness retires a node's earlier disks only if the deleted or recovered group may still have one as a member. To a group that has replaced it, the volume is an ordinary removed replica.

A witness that knows no membership of the group retires them all. A disk that one such group counted on is still quarantined whole, because a witness confirms a boot and not a replica.

`TestVolumeReturnsAfterTheDeletionOfATopicThatHasReplacedIt` fails without the change. The test of a deletion without the volume used a group that had replaced the volume; it now deletes one whose sole voter is on it, and fails without the retirement.

## A volume that a deleted or recovered partition still counted on

Such a change concerns only its own groups, and any later catalog stops their replicas. From cluster version 6, a witness therefore stores its catalog version with the superseded incarnations, and sends both in each handshake.
A node on one of those disks suspends its data replicas until it has that catalog, which any peer can supply (`rollback/required_catalog.go`). A recovery of `metadata` and the repair of a gap have no such record; see below.

**Two wrong guesses.** A recovery's membership often reaches a witness before its catalog record, so the witness waits up to a second for that.
And the first version sent the requirement in a call, after accepting the boot. A witness accepts a new incarnation only once the previous process counts as dead, and the old replica acknowledged appends meanwhile.

**Cost.** At every later start, that disk's data replicas wait until its catalog is loaded.

**Tests.** `TestVolumeReturnsWithoutTheTopicThatWasDeletedMeanwhile`, `TestVolumeReturnsWithoutTheGroupThatWasRecoveredMeanwhile`, `TestLateWitnessSuspendsAReturnedVolume`. Each fails without the suspension.

## A gap that was given up without the volume

That retired the volume too, although the repair had only removed its replica, by an ordinary committed change. Such a replica can form no quorum, and is saved aside when it returns, like that of any abandoned node.
A witness now retires the disk only if it is still a member after the repair, because it would then pass on the records that were given up. `TestVolumeReturnsAfterAGapWasGivenUpWithoutIt` fails without the change.

A model that had not written that change then let the node answer the repair from its empty directory. Nothing was abandoned, so the volume's replica was replaced in the ordinary way, and on its return
deleted the only copy of the given-up records. Release 0.5.0 does so too. A repair that gives up records now also removes each member on an earlier disk of its node, as if it were abandoned.
The group then has one voter fewer until the new disk has caught up. The same test has both cases.

A recovery of `metadata` still retires it. The volume was absent from that recovery, and any absent node is set aside whole: it may hold topics and memberships that the recovered catalog has lost.
`TestVolumeIsRefusedAfterARecoveryWithoutIt` requires that.
