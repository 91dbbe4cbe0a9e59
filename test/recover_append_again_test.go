package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

// recoverWithoutAppends recovers t:0 from node 1, which has missed appendRecords. It returns the former directory of node 2.
func recoverWithoutAppends(t *testing.T, c *testcluster.Cluster, appendRecords func()) (directory string) {
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader("t:0")
	appendRecords()
	c.Kill(2, 3)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(2).GetDataDirectory(), "data-*"))
	require.NoError(t, err)
	directory = filepath.Join(t.TempDir(), filepath.Base(paths[0]))
	require.NoError(t, os.Rename(paths[0], directory))
	c.Wipe(2, 3)
	c.Restart(1, 2, 3)
	recoverGroups(c, nil, controller.MetadataGroupName, "t:0")
	return directory
}

// --from-offset stands for a directory in which compaction has removed the older value.
func TestDisplacedValueThatIsAppendedLateReplacesNoLaterOneOfItsDirectory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "topic", "create", "t", "--policy", "compact")
	c.MustRun("first\n", "produce", "t", "--key", "key")
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		c.MustRun("older\n", "produce", "t", "--key", "key")
		c.MustRun("newer\n", "produce", "t", "--key", "key")
	})
	arguments := []string{directory, "--group-id", "2", "--replace-values"}
	requireAppendedCount(t, c, 1, append(arguments, "--from-offset", "2")...)
	requireAppendedCount(t, c, 2, arguments...)
	requireAppendedCount(t, c, 0, arguments...)
	require.Equal(t, "first\nnewer\nolder\nnewer\n", c.MustRun("", "consume", "t"))
}

// The copy has another term and offset than its original, and the second recovery loses the producer that linked them.
func TestRecordThatTwoRecoveriesOmitIsAppendedOnce(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	original := recoverWithoutAppends(t, c, func() { c.MustRun("omitted\n", "produce", "t") })
	copied := recoverWithoutAppends(t, c, func() {
		c.MustRun("new\n", "produce", "t")
		c.MustRun("", "group", "append-displaced", "--server", c.GetURL(2), "t:0", original, "--group-id", "2")
	})
	for _, directory := range []string{original, copied} {
		c.MustRun("", "group", "append-displaced", "t:0", directory, "--group-id", "2")
	}
	var err error
	if count := strings.Count(c.MustRun("", "consume", "t"), "omitted\n"); count != 1 {
		err = fmt.Errorf("the log has the record %d times", count)
	}
	expectedtest.RequireFailure(t, err, "the log has the record 2 times")
}
