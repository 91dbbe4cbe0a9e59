package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// The keys of the markers, with the start of their values.
var markerTexts = map[kgo.TransactionEndTry]string{kgo.TryCommit: "\x00\x00\x00\x01\x0c\x00\x00", kgo.TryAbort: "\x08\x00\x00\x00\x00\x0c\x00\x00"}

// recoverWithoutFirstMarker damages the WAL write with the first marker of outcome, and recovers events:0.
func recoverWithoutFirstMarker(t *testing.T, c *testcluster.Cluster, outcome kgo.TransactionEndTry) {
	holder := c.WaitForLeader("events:0")
	c.Kill(holder)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(holder).GetDataDirectory(), "data-*", "wal", "000000.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	position := bytes.Index(content, []byte(markerTexts[outcome]))
	require.Positive(t, position)
	copy(content[position:], "damaged")
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	c.Restart(holder)
	waitForRecoveryPlan(c, "events:0")
	c.MustRun("", "group", "recover", "events:0", "--force", "--accept-loss", "--forget-producers")
}

// Without its marker, the first transaction seems to include the records of the second.
func TestRecoveryThatLosesAMarkerKeepsTheOutcomeOfEachTransaction(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers four clusters")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		first, second         kgo.TransactionEndTry
		isSecondOpen          bool // during the recovery
		expectedCommittedText string
	}{
		"commit, then an open transaction that aborts":  {kgo.TryCommit, kgo.TryAbort, true, "first\nplain\n"},
		"commit, then an open transaction that commits": {kgo.TryCommit, kgo.TryCommit, true, "first\nsecond\nplain\n"},
		"commit, then an abort":                         {kgo.TryCommit, kgo.TryAbort, false, "first\nplain\n"},
		"abort, then a commit":                          {kgo.TryAbort, kgo.TryCommit, false, "second\nplain\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
			client := newTransactionalClient(c, "id", "events", kgo.TransactionTimeout(15*time.Minute))
			runTransaction(t, client, test.first, "k=first")
			writeTransaction(t, client, "k=second")
			c.MustRun("plain\n", "produce", "events")
			if !test.isSecondOpen {
				require.NoError(t, client.EndTransaction(t.Context(), test.second))
				waitForOutput(c, test.expectedCommittedText, "consume", "events")
			}
			recoverWithoutFirstMarker(t, c, test.first)
			if test.isSecondOpen {
				c.WaitUntil("the first transaction ends", func(context.Context) error {
					output := c.MustRun("", "consume", "events")
					if require.NotContains(t, output, "second"); output != "first\n" {
						return fmt.Errorf("the committed records are %q", output)
					}
					return nil
				})
				require.NoError(t, client.EndTransaction(t.Context(), test.second))
			}
			waitForOutput(c, test.expectedCommittedText, "consume", "events")
		})
	}
}
