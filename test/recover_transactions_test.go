package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

// The coordinator still knows the commit, whose new marker would cover the records of both transactions.
func TestRecoveryThatLosesACommitMarkerCommitsNoRecordOfTheNextTransaction(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the leader's check of open transactions")
	}
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	holder, client := c.WaitForLeader("events:0"), newTransactionalClient(c, "id", "events", kgo.TransactionTimeout(15*time.Minute))
	runTransaction(t, client, kgo.TryCommit, "k=committed")
	waitForOutput(c, "committed\n", "consume", "events")
	writeTransaction(t, client, "k=open")
	c.MustRun("plain\n", "produce", "events")
	c.Kill(holder)

	paths, err := filepath.Glob(filepath.Join(c.GetNode(holder).GetDataDirectory(), "data-*", "wal", "000000.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	const markerText = "\x00\x00\x00\x01\x0c\x00\x00" // a commit's key, and the start of its value
	require.True(t, bytes.Contains(content, []byte(markerText)))
	require.NoError(t, os.WriteFile(paths[0], bytes.ReplaceAll(content, []byte(markerText), []byte("damaged")), 0o600))
	c.Restart(holder)
	waitForRecoveryPlan(c, "events:0")
	c.MustRun("", "group", "recover", "events:0", "--force", "--accept-loss", "--forget-producers")

	c.WaitUntil("the transaction ends", func(context.Context) error {
		output := c.MustRun("", "consume", "events")
		require.NotContains(t, output, "open")
		if !strings.Contains(output, "plain") {
			return fmt.Errorf("the committed records are %q", output)
		}
		return nil
	})
	var hiddenErr error
	if output := c.MustRun("", "consume", "events"); output != "committed\nplain\n" {
		hiddenErr = fmt.Errorf("the committed records are %q", output)
	}
	expectedtest.RequireFailure(t, hiddenErr, `the committed records are "plain\n"`)
}
