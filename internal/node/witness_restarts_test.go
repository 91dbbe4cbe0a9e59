package node

import (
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

// A node that cannot store its reset exits, and each restart drops the oldest of its 128 boots.
func TestRolledBackNodeWithAFullDiskStaysContradicted(t *testing.T) {
	t.Parallel()
	const restartCount = 140
	for name, test := range map[string]struct {
		failingPrefixes []string
		restartsWitness bool
	}{
		"by its marker":  {[]string{datadir.IdentityFileName}, true},
		"by its witness": {[]string{datadir.IdentityFileName, "marker-0-0-"}, false},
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
			for range restartCount {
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
