package node

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs/memfs"
)

// manyRestartCount exceeds the recent part of a history of boots.
const manyRestartCount = 140

// restartInIsolation leaves m stopped. No peer hears of those boots.
func (s *scenario) restartInIsolation(m *testMember) {
	s.isBlocked = func(a, b *testMember) bool { return a == m || b == m }
	for range manyRestartCount {
		require.NoError(s.t, m.open())
		s.scheduler.RunFor(50 * time.Millisecond)
		s.cutPower(m)
	}
	s.isBlocked = nil
}

func TestRolledBackNodeIsContradictedAfterManyStartsWithoutAWitness(t *testing.T) {
	t.Parallel()
	for _, laterBootCount := range []int{0, 1, 8} {
		t.Run(fmt.Sprint(laterBootCount, " boots after the snapshot"), func(t *testing.T) {
			s := newScenario(t)
			snapshot := s.second.fs.Clone()
			for range laterBootCount {
				s.replaceVolume(s.second, s.second.fs)
				s.runFor(time.Second)
			}
			s.isBlocked = func(a, b *testMember) bool { return a != s.second && b != s.second }
			s.appendKeys("acknowledged")
			s.runFor(time.Second)
			s.cutPower(s.leader, s.second)

			s.second.fs = snapshot
			s.restartInIsolation(s.second)
			s.start(s.second)
			s.requireNoLeaderFor(10 * time.Second)
			s.start(s.leader)
			s.requireConvergence("acknowledged")
		})
	}
}

func TestIntactNodeIsAcceptedAfterManyStartsWithoutAWitness(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	restartSecond := func(count int) {
		for range count {
			s.replaceVolume(s.second, s.second.fs)
			s.runFor(500 * time.Millisecond)
		}
	}
	s.appendKeys("a")
	incarnation := s.second.node.directory.GetIncarnation()
	restartSecond(10)
	// The third node will return with a position that is older than the last boot that it has confirmed.
	snapshot := s.third.fs.Clone()
	restartSecond(10)
	s.cutPower(s.third)
	restartSecond(10)
	s.cutPower(s.second)
	s.restartInIsolation(s.second)
	s.start(s.second)
	s.start(s.third)
	s.requireConvergence("a")
	require.Equal(t, incarnation, s.second.node.directory.GetIncarnation())

	s.replaceVolume(s.third, snapshot)
	s.requireConvergence("a")
	require.Equal(t, incarnation, s.second.node.directory.GetIncarnation())
	restartSecond(1)
	require.Less(t, len(s.second.node.directory.GetBoots()), manyRestartCount)
}

// A node that cannot store its reset exits, and is restarted.
func TestRolledBackNodeWithAFullDiskStaysContradicted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failingPrefixes []string
		restartsWitness bool
	}{
		"by its marker":  {[]string{datadir.IdentityFileName}, true},
		"by its witness": {[]string{datadir.IdentityFileName, "marker-0-0-"}, false},
		"by its history": {[]string{datadir.IdentityFileName, "marker-0-0-"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.isBlocked = func(a, b *testMember) bool { return a != s.second && b != s.second }
			snapshot := s.second.fs.Clone()
			s.appendKeys("acknowledged")
			s.runFor(time.Second)
			s.cutPower(s.leader, s.second)

			s.second.fs, s.isBlocked = snapshot, nil
			s.second.fs.SetFaultHook(func(operation memfs.Operation, filePath string) error {
				name := path.Base(filePath)
				if operation == memfs.Open && name != datadir.IdentityFileName &&
					slices.ContainsFunc(test.failingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
					return syscall.ENOSPC
				}
				return nil
			})
			for range manyRestartCount {
				err := s.second.open()
				if s.scheduler.RunFor(200 * time.Millisecond); err == nil {
					err = s.second.node.err
				}
				require.ErrorIs(t, err, syscall.ENOSPC)
				s.cutPower(s.second)
			}
			if test.restartsWitness {
				s.cutPower(s.third)
				s.start(s.third)
			}
			s.second.fs.SetFaultHook(nil)
			s.start(s.second)
			s.requireNoLeaderFor(10 * time.Second)
			s.start(s.leader)
			s.requireConvergence("acknowledged")
		})
	}
}
