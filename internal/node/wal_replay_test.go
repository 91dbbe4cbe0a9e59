package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/group"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
)

func TestUndecodableRecordStopsTheStartAndKeepsTheData(t *testing.T) {
	t.Parallel()
	for name, writeRecord := range map[string]func(*group.Group){
		"consensus record kind": func(g *group.Group) {
			g.BeginRecord().PutByte(200)
			g.EndRecord(false)
		},
		"truncated record": func(g *group.Group) {
			g.BeginRecord()
			g.EndRecord(false)
		},
		"entry kind": func(g *group.Group) {
			(*accessField[*raft.Group](g.Replica, "consensus")).Propose(raft.Entry{Kind: 200})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			m, commitIndex := s.leader, s.leader.getGroup().GetCommitIndex()
			m.loop.Post(func() { writeRecord(m.getGroup()) })
			s.runFor(50 * time.Millisecond)
			require.Equal(t, commitIndex, m.getGroup().GetCommitIndex())

			s.cutPower(m)
			files := m.fs.ListFiles()
			require.ErrorIs(t, m.open(), walwriter.ErrUndecodable)
			require.Equal(t, files, m.fs.ListFiles())
			s.cutPower(m)
			s.appendKeys("after")
		})
	}
}
