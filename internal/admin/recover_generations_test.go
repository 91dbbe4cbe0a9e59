package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// clusterRecovery is a modelRecovery of a modelCluster.
type clusterRecovery struct {
	modelRecovery
	group      ids.Group
	copies     map[ids.Node][]modelCopy
	sourceCopy modelCopy
}

// damageWrites marks no write, one write, or a random subset of the writes of survivors as lost.
func (c *modelCluster) damageWrites(survivors []*modelNode) {
	mode := c.random.IntN(4)
	for _, n := range survivors {
		percentage, basePercentage := c.random.IntN(3)*15, c.random.IntN(3)*50
		for index := range n.writes {
			write, draw := &n.writes[index], c.random.IntN(100)
			write.isLost = mode > 1 && (draw < percentage || len(write.records) == 0 && index > 0 && draw < basePercentage)
		}
	}
	if writes := survivors[0].writes; mode == 1 {
		writes[c.random.IntN(len(writes))].isLost = true
	}
}

// damageDisks flushes committed records of survivors to segments, and removes random ranges of those, and whole WALs.
func (c *modelCluster) damageDisks(survivors []*modelNode) (lostRecordCount int) {
	for _, n := range survivors {
		if commitIndex := n.follower.GetCommitIndex(); !c.needsRebuild(n) {
			c.writeSegments(n, min(commitIndex, c.random.Uint64N(3*commitIndex+1)))
		}
		start := c.random.Int64N(int64(len(n.stored) + 1))
		for index := range c.random.Int64N(3) {
			delete(n.stored, start+index)
			lostRecordCount++
		}
		if c.random.IntN(2) == 0 {
			n.loseWAL()
		}
	}
	return lostRecordCount
}

func (n *modelNode) loseWAL() {
	for index := range n.writes {
		n.writes[index].isLost = true
	}
}

func countLostWrites(survivors []*modelNode) (lostCount int) {
	for _, n := range survivors {
		for _, write := range n.writes {
			if write.isLost {
				lostCount++
			}
		}
	}
	return lostCount
}

func (c *modelCluster) recoverGroup(t *testing.T, id ids.Group, survivors []*modelNode) (*clusterRecovery, error) {
	result, copies := &clusterRecovery{group: id, copies: map[ids.Node][]modelCopy{}}, map[ids.Node]*node.GroupCopies{}
	for _, n := range survivors {
		result.survivors, result.copies[n.id] = append(result.survivors, &n.modelVoter), n.loadCopies(t, id != ids.MetadataGroup)
		copies[n.id] = &node.GroupCopies{PlacedNodes: []ids.Node{1, 2, 3}}
		for storeID, salvaged := range result.copies[n.id] {
			report := buildCopyReport(salvaged.Replica)
			report.StoreID = uint64(storeID)
			copies[n.id].Quarantined = append(copies[n.id].Quarantined, report)
		}
	}
	plan, request, err := planRecovery(&controller.Group{ID: id, Topic: "t", Voters: []ids.Node{1, 2, 3}}, copies, "")
	if err != nil {
		return nil, err
	}
	result.source, result.termByOffset, result.messages = &c.nodes[plan.Source.Node-1].modelVoter, modelRecords{}, plan.MayBeLost
	result.sourceCopy = result.copies[plan.Source.Node][request.StoreID]
	result.endOffset = result.sourceCopy.GetWholeHistory().EndOffset
	for _, fill := range append(request.Fills, node.Fill{Node: plan.Source.Node, StoreID: request.StoreID, Offsets: segment.Range{End: result.endOffset}}) {
		for r, offset := result.copies[fill.Node][fill.StoreID], fill.Offsets.Start; offset < fill.Offsets.End; offset++ {
			if term, isStored := r.stored[offset]; isStored {
				result.termByOffset[offset] = term
			}
			for _, held := range r.GetBatchesInMemory(segment.Range{Start: offset, End: offset + 1}, 1) {
				result.termByOffset[offset] = uint64(held.Data.GetLeaderEpoch())
			}
		}
	}
	return result, nil
}

func (n *modelNode) hasStoredGeneration(generation uint64) bool {
	for _, term := range n.stored {
		if raft.GetGeneration(term) == generation {
			return true
		}
	}
	return false
}

// hasEntryOfGeneration reports whether an intact write or a segment of n has an entry of generation.
func (n *modelNode) hasEntryOfGeneration(generation uint64) bool {
	return n.hasStoredGeneration(generation) ||
		n.hasIntactEntry(func(_ modelWrite, entry modelEntry) bool { return raft.GetGeneration(entry.term) == generation })
}

// hasIntactRecord reports whether the latest replica of n has the record in a segment or in an intact write of entries.
func (n *modelNode) hasIntactRecord(offset int64, term uint64) bool {
	for _, write := range slices.Backward(n.writes) {
		if write.isTombstone {
			break
		}
		if !write.isLost && slices.ContainsFunc(write.entries, func(entry modelEntry) bool {
			return entry.term == term && entry.offsets.Start <= offset && offset < entry.offsets.End && n.findIntactWrite(entry) >= 0
		}) {
			return true
		}
	}
	return n.stored[offset] == term
}

func (c *modelCluster) checkOffset(r *clusterRecovery, survivors []*modelNode, offset int64, mustKeepIntact bool) error {
	term, isHeld := r.termByOffset[offset]
	switch expectedTerm, isAcknowledged := c.acknowledged[offset]; {
	case !isAcknowledged || term == expectedTerm:
	case mustKeepIntact && slices.ContainsFunc(survivors, func(n *modelNode) bool {
		return n.hasEntryOfGeneration(raft.GetGeneration(c.term)) && n.hasIntactRecord(offset, expectedTerm)
	}):
		return errors.New("given up although a survivor holds it")
	case slices.ContainsFunc(survivors, func(n *modelNode) bool {
		if copies := r.copies[n.id]; r.group == ids.MetadataGroup && len(copies[len(copies)-1].GetGaps()) > 0 {
			return false // a catalog with a gap is no source
		}
		// Only its own batches, or the base that names it, tell a store from an abandoned one.
		generation, hasBase := raft.GetGeneration(c.term), r.copies[n.id][0].GetSelf().ID == c.getMember(n).ID
		if r.group == ids.MetadataGroup && raft.GetGeneration(r.copies[n.id][0].GetLastTerm()) < generation {
			hasBase = false // its salvage skips no lost election
		}
		return n.stored[offset] == expectedTerm && (n.hasStoredGeneration(generation) || hasBase && n.hasEntryOfGeneration(generation))
	}):
		return errors.New("given up although a survivor's segments hold it")
	case !isHeld:
		if offset < r.endOffset && !r.namesOffset("Offsets %d to %d are lost", offset) {
			return errors.New("lost without a message")
		}
	case r.namesOffset("No reachable node has recorded the commit of offsets %d to %d.", offset):
	case raft.GetGeneration(r.sourceCopy.GetLastTerm()) == raft.GetGeneration(c.term):
		return errors.New("replaced without a message")
	case strings.Contains(strings.Join(r.messages, " "), "predates an earlier recovery"):
	case slices.ContainsFunc(survivors, func(n *modelNode) bool { return n.hasEntryOfGeneration(raft.GetGeneration(c.term)) }):
		return errors.New("replaced by an abandoned log without a message")
	}
	return nil
}

func (r *clusterRecovery) formatHistories() string {
	var text strings.Builder
	for _, v := range r.survivors {
		for _, salvaged := range r.copies[v.id] {
			fmt.Fprintf(&text, "\nnode %d: %+v, stored %v", v.id, salvaged.GetWholeHistory(), salvaged.stored)
		}
	}
	return r.formatState() + text.String()
}

func checkRandomRecoveries(t *testing.T, seed uint64, hasDiskDamage bool) error {
	random := rand.New(rand.NewPCG(seed, 1))
	c, id := newModelCluster(t, random, 3+2*(random.IntN(3)/2)), ids.Group(2)
	if random.IntN(5) == 0 {
		id = ids.MetadataGroup
	}
	for range 4 {
		if hasDiskDamage && random.IntN(5) == 0 {
			c.restoreBackup(t)
		}
		for range 3 + random.IntN(8*len(c.nodes)) {
			c.runRandomStep(t)
		}
		survivors := c.shuffleNodes()[:1+random.IntN(3)]
		var lostRecordCount int
		if c.damageWrites(survivors); hasDiskDamage {
			lostRecordCount = c.damageDisks(survivors)
		}
		mustKeepIntact := countLostWrites(survivors)+lostRecordCount <= 1 && id != ids.MetadataGroup // a catalog cannot pass a gap
		result, err := c.recoverGroup(t, id, survivors)
		if err != nil && id == ids.MetadataGroup {
			continue // a catalog with a gap is refused
		} else if err != nil {
			return err
		}
		for offset := range int64(len(c.acknowledged) + len(c.givenUp)) {
			if err := c.checkOffset(result, survivors, offset, mustKeepIntact); err != nil {
				return fmt.Errorf("group %d, offset %d of %v: %w\n%s", id, offset, c.acknowledged, err, result.formatHistories())
			}
		}
		salvaged := result.sourceCopy.Replica
		if raft.GetGeneration(salvaged.GetLastTerm()) < raft.GetGeneration(c.term) {
			clear(c.acknowledged) // the gaps of an abandoned log never held these records
		}
		c.startGeneration(t, c.nodes[result.source.id-1], salvaged, result.termByOffset)
	}
	return nil
}

func TestRepeatedRecoveriesFromDamagedWALs(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	for seed := range *salvageSeedCount {
		for _, hasDiskDamage := range []bool{false, true} {
			if err := checkRandomRecoveries(t, seed, hasDiskDamage); err != nil {
				t.Fatalf("seed %d, hasDiskDamage %t: %v", seed, hasDiskDamage, err)
			}
		}
	}
}
