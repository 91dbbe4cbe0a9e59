package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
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

// The log keeps the copies of "newer" and "older", and a second recovery omits the repetition of "newer" that followed them.
func TestDisplacedRepetitionOfAValueIsAppendedAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "topic", "create", "t", "--policy", "compact")
	c.MustRun("first\n", "produce", "t", "--key", "key")
	c.RequireEqualReplicas()
	newer := strings.Repeat("newer", 100) + "\n"
	original := recoverWithoutAppends(t, c, func() {
		c.MustRun("older\n", "produce", "t", "--key", "key")
		c.MustRun(newer, "produce", "t", "--key", "key")
	})
	arguments := []string{"group", "append-displaced", "t:0", original, "--group-id", "2", "--replace-values"}
	c.MustRun("", append(arguments, "--from-offset", "2")...)
	c.MustRun("", "topic", "alter", "t", "--set", "max.message.bytes=300")
	requireCommandError(t, c.Run("", arguments...), "max.message.bytes")
	c.MustRun("", "topic", "alter", "t", "--set", "max.message.bytes=100000")
	c.RequireEqualReplicas()
	copied := recoverWithoutAppends(t, c, func() { c.MustRun("", append(arguments, "--server", c.GetURL(2))...) })
	requireAppendedCount(t, c, 1, copied, "--group-id", "2", "--replace-values")
	requireAppendedCount(t, c, 0, original, "--group-id", "2", "--replace-values")
	require.Equal(t, "first\n"+newer+"older\n"+newer, c.MustRun("", "consume", "t"))
}

// The copy has another term and offset than its original, and the second recovery loses the producer that linked them.
func TestRecordThatTwoRecoveriesOmitIsAppendedOnce(t *testing.T) {
	t.Parallel()
	for _, timestampType := range []string{"CreateTime", "LogAppendTime"} {
		t.Run(timestampType, func(t *testing.T) {
			t.Parallel()
			c := startWithRecords(t)
			c.MustRun("", "topic", "alter", "t", "--set", "message.timestamp.type="+timestampType)
			original := recoverWithoutAppends(t, c, func() {
				c.MustRun("omitted\n", "produce", "t")
				c.MustRun("equal\n", "produce", "t")
				c.MustRun("equal\n", "produce", "t")
			})
			copied := recoverWithoutAppends(t, c, func() {
				c.MustRun("new\n", "produce", "t")
				c.MustRun("", "group", "append-displaced", "--server", c.GetURL(2), "t:0", original, "--group-id", "2")
			})
			for _, laterType := range []string{timestampType, "CreateTime", "LogAppendTime"} {
				c.MustRun("", "topic", "alter", "t", "--set", "message.timestamp.type="+laterType)
				for _, directory := range []string{original, copied} {
					c.MustRun("", "group", "append-displaced", "t:0", directory, "--group-id", "2")
				}
			}
			log := c.MustRun("", "consume", "t")
			require.Equal(t, 1, strings.Count(log, "omitted\n"))
			require.Equal(t, 2, strings.Count(log, "equal\n"), "equal records of different offsets are no copies")
			require.Equal(t, 1, strings.Count(log, "new\n"))
		})
	}
}
