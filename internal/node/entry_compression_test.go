package node

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/version"
)

func buildSimilarValues(text string, count int) (values []string) {
	for i := range count {
		values = append(values, fmt.Sprintf(`{"sequence":%d,"message":%q}`, i, text))
	}
	return values
}

func (s *soleNode) getFirstWALPath() string {
	return path.Join(s.directory.GetCurrentDirectory(), datadir.WALDirectoryName, "000000.wal")
}

func (s *soleNode) countInWAL(text string) int {
	file, err := s.files.Open(s.getFirstWALPath(), vfs.Existing)
	require.NoError(s.t, err)
	defer file.Close()
	content := vfs.NewBuffer(int(s.process.Limits.WALGeometry.FileBytes))
	_, err = file.ReadAt(content, 0)
	require.NoError(s.t, err)
	return bytes.Count(content, []byte(text))
}

func TestDamagedWALWriteLosesNoOtherCompressedRecord(t *testing.T) {
	t.Parallel()
	const text = "the trailer door is closed"
	s, allValues := newSoleNode(t), buildSimilarValues(text, 11)
	s.appendValues(allValues[:7]...) // the samples of the dictionary
	values := allValues[7:]
	firstPage := int64(s.wal.GetSyncedSequence())
	s.appendValues(values...)
	require.Less(t, s.countInWAL(text), len(allValues), "the last records are compressed")
	filePath, endPage := s.getFirstWALPath(), int64(s.wal.GetSyncedSequence())+1
	s.cutPower()
	original := s.files
	var lostValues []string
	for page := firstPage; page < endPage; page++ {
		s.files = original.Clone()
		require.NoError(t, s.files.FlipBit(filePath, 8*(page*vfs.Alignment+20)))
		require.NoError(t, s.files.FlipBit("/"+datadir.IdentityFileName, 200)) // damage to the last write quarantines nothing
		s.startProcess()
		s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
		actual := s.readValues()
		lostValues = append(lostValues, slices.DeleteFunc(slices.Clone(values), func(value string) bool {
			return slices.Contains(actual, value)
		})...)
		s.cutPower()
	}
	require.Equal(t, values, lostValues, "each record is lost with its own write only")
}

func TestDeletedRecordIsInNoLaterDictionary(t *testing.T) {
	t.Parallel()
	const secret = "the name of a driver"
	s := newSoleNode(t)
	s.appendValues(buildSimilarValues(secret, 20)...)
	s.awaitCall(func(done func(error)) { s.DeleteRecords(dataGroup, 20, 0, done) })
	s.groups.FindGroup(dataGroup).SaveBase() // the dictionary is saved again after a base
	copyCount, values := s.countInWAL(secret), buildSimilarValues("", 20)
	s.appendValues(values...)
	require.Equal(t, copyCount, s.countInWAL(secret))

	position := s.wal.GetPosition()
	s.cutPower()
	s.startProcess()
	require.GreaterOrEqual(t, s.wal.GetPosition(), position)
	require.Equal(t, position%vfs.Alignment, s.wal.GetPosition()%vfs.Alignment, "the replay counts the omitted bytes")
}

func TestEntriesAreCompressedOnlyAfterAnUpgradeFromVersion2(t *testing.T) {
	t.Parallel()
	s, values := newScenarioAtVersion(t, version.Cluster2), buildSimilarValues("the trailer door is closed", 40)
	s.appendKeys(values[:20]...)
	for _, m := range s.members {
		require.Zero(t, m.node.wal.Counters.CompressionSavedBytes)
	}
	s.restartWithVersion(version.NewestCluster, s.members...)
	s.runFor(time.Second)
	s.appendKeys(values[20:]...)
	s.requireConvergence(values...)
	for _, m := range s.members {
		require.Positive(t, m.node.wal.Counters.CompressionSavedBytes)
	}
}
