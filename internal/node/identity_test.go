package node

import (
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

func TestNewerDataFormatIsRefused(t *testing.T) {
	t.Parallel()
	for name, hasRootIdentity := range map[string]bool{"identity": true, "only the copy of the identity": false} {
		t.Run(name, func(t *testing.T) {
			member := startTestCluster(t).members[0]
			for _, directory := range []string{"/", member.node.directory.GetIncarnationDirectory(member.node.directory.GetIncarnation())} {
				require.NoError(t, vfs.WriteSmallFile(member.fs, path.Join(directory, datadir.IdentityFileName), []byte(`{"node": "changed", "format": 7}`)))
			}
			if !hasRootIdentity {
				require.NoError(t, member.fs.Remove("/"+datadir.IdentityFileName))
			}
			before := member.fs.GetUsage().WrittenBytes
			require.EqualError(t, member.open(),
				"read data directory /: stored data has a newer format than this build supports: version 7, supported 6; run the newer build again")
			require.Equal(t, before, member.fs.GetUsage().WrittenBytes)
		})
	}
}

func TestFailedInitializationLeavesNoFiles(t *testing.T) {
	t.Parallel()
	member := newTestCluster().members[0]
	member.fs.SetCapacity(100 << 10)
	for range 3 {
		require.ErrorIs(t, member.open(), syscall.ENOSPC)
	}
	member.fs.SetCapacity(1 << 30)
	require.NoError(t, member.open())
	directories, err := member.node.directory.ListIncarnationDirectories()
	require.NoError(t, err)
	require.Len(t, directories, 1)
}

func TestMissingMarkerMeansACopyExceptInFormat1(t *testing.T) {
	t.Parallel()
	for _, format := range []version.Cluster{1, version.NewestCluster} {
		s := newScenario(t)
		m, stored := s.second, s.second.node.directory.GetIdentity()
		directory := m.node.directory.GetIncarnationDirectory(stored.Incarnation)
		s.cutPower(m)
		for _, info := range m.fs.ListFiles() {
			if strings.HasPrefix(info.Path, directory+"/marker") {
				require.NoError(t, m.fs.Remove(info.Path))
			}
		}
		stored.Format = format
		require.NoError(t, vfs.WriteSmallFile(m.fs, "/"+datadir.IdentityFileName, rpc.EncodeJSON(stored)))
		s.start(m)
		require.Equal(t, format > 1, *accessField[bool](&m.node.rollback, "marker.isCopy"))
		upgraded, err := m.node.directory.ReadIdentity("/")
		require.NoError(t, err)
		require.Equal(t, max(format, version.OldestCluster), upgraded.Format)
	}
}
