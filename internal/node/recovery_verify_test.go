package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// newScenarioWithHiddenDamage leaves a damaged block that s.second has not read, and a quarantined copy on s.third.
func newScenarioWithHiddenDamage(t *testing.T, isQuarantined bool) (*scenario, RecoveryRequest) {
	s := newScenario(t)
	s.appendKeys("damaged")
	s.moveToSegments(s.second)
	s.appendKeys("newest")
	s.cutPower(s.members...)
	s.leader.fs = memfs.New(2)
	s.start(s.members...)
	if s.quarantine(s.third); isQuarantined {
		s.quarantine(s.second)
	}
	s.runFor(5 * time.Second) // the scrubber ends its first pass
	source := getCopyReport(s.second.node, s.awaitCall)
	for _, file := range s.second.fs.ListFiles() {
		if strings.Contains(file.Path, fmt.Sprintf("%016x", source.StoreID)) && strings.HasSuffix(file.Path, ".seg") {
			require.NoError(t, s.second.fs.FlipBit(file.Path, 8*8200)) // in the first block
		}
	}
	require.Empty(t, getCopyReport(s.second.node, s.awaitCall).Gaps)
	offer := Fill{Node: s.third.id, StoreID: getCopyReport(s.third.node, s.awaitCall).StoreID, Offsets: segment.Range{End: 3}}
	return s, RecoveryRequest{Group: testGroup, FromQuarantine: isQuarantined, Offers: []Fill{offer}}
}

func TestRecoveryRepairsUndetectedDamageFromAnotherSurvivor(t *testing.T) {
	t.Parallel()
	for _, isQuarantined := range []bool{false, true} {
		s, request := newScenarioWithHiddenDamage(t, isQuarantined)
		for _, request := range []RecoveryRequest{{Group: ids.MetadataGroup, FromQuarantine: isQuarantined}, request} {
			s.recoverGroup(s.second, request)
		}
		s.requireConvergence("damaged", "newest")
	}
}

func TestRecoveryStopsAtALossThatWasNotConfirmed(t *testing.T) {
	t.Parallel()
	s, request := newScenarioWithHiddenDamage(t, false)
	request.Offers[0].Offsets.Start = 2
	var recoveryErr error
	s.awaitCall(func(done func(error)) {
		s.second.node.RecoverGroup(request, func(err error) { recoveryErr = err; done(nil) })
	})
	require.ErrorContains(t, recoveryErr, "offsets 0 to 1 are damaged")
	require.NotEmpty(t, getCopyReport(s.second.node, s.awaitCall).Gaps, "the next plan knows of the damage")
}

func TestAbandonedVoterDropsTheRecordsThatWereGivenUp(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("lost")
	s.moveToSegments(s.leader)
	s.appendKeys("kept")
	directory := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup())
	s.cutPower(s.leader, s.second)
	removeFiles(t, s.leader.fs, directory)
	s.start(s.leader, s.third)
	s.runFor(10 * time.Second)
	leader := s.findLeader()
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, LostRanges: leader.getGroup().GetGaps()}
	request.AbandonedNodes = []ids.Node{s.second.id}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
	s.start(s.second)
	s.appendKeys("new")
	s.requireConvergence("kept", "new")
	s.waitUntil("the group has three voters", func() bool { return len(leader.node.GetGroupView(testGroup).Voters) == 3 })
}
