package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// The keys of the markers, with the start of their values.
var markerTexts = map[kgo.TransactionEndTry]string{kgo.TryCommit: "\x00\x00\x00\x01\x0c\x00\x00", kgo.TryAbort: "\x08\x00\x00\x00\x00\x0c\x00\x00"}

// recoverWithoutFirstMarker damages the WAL write with the first marker of outcome, and recovers events:0.
func recoverWithoutFirstMarker(t *testing.T, c *testcluster.Cluster, outcome kgo.TransactionEndTry) {
	recoverWithDamage(t, c, func() {}, func(content []byte) []int { return []int{bytes.Index(content, []byte(markerTexts[outcome]))} })
}

// recoverWithDamage kills the holder of events:0, calls duringOutage, damages its WAL at the positions, and recovers the group.
func recoverWithDamage(t *testing.T, c *testcluster.Cluster, duringOutage func(), findPositions func(content []byte) []int) {
	holder := c.WaitForLeader("events:0")
	c.Kill(holder)
	duringOutage()
	damageWAL(t, c, holder, findPositions)
	c.Restart(holder)
	waitForRecoveryPlan(c, "events:0")
	c.MustRun("", "group", "recover", "events:0", "--force", "--accept-loss", "--forget-producers")
}

// damageWAL requires that holder is stopped.
func damageWAL(t *testing.T, c *testcluster.Cluster, holder ids.Node, findPositions func(content []byte) []int) {
	paths, err := filepath.Glob(filepath.Join(c.GetNode(holder).GetDataDirectory(), "data-*", "wal", "000000.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for _, position := range findPositions(content) {
		require.Positive(t, position)
		copy(content[position:], "damaged")
	}
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

// waitForCommittedText waits until the topic events has the expected values. Every earlier output must be a prefix of them.
func waitForCommittedText(t *testing.T, c *testcluster.Cluster, expected string) {
	c.WaitUntil(fmt.Sprintf("the committed records are %q", expected), func(context.Context) error {
		output := c.MustRun("", "consume", "events")
		require.True(t, strings.HasPrefix(expected, output), "the output %q is not a prefix of %q", output, expected)
		if output != expected {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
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
			if test.first == kgo.TryCommit {
				waitForOutput(c, "first\n", "consume", "events")
			}
			writeTransaction(t, client, "k=second")
			c.MustRun("plain\n", "produce", "events")
			if !test.isSecondOpen {
				require.NoError(t, client.EndTransaction(t.Context(), test.second))
				waitForOutput(c, test.expectedCommittedText, "consume", "events")
			}
			recoverWithoutFirstMarker(t, c, test.first)
			if test.isSecondOpen {
				waitForCommittedText(t, c, "first\n")
				require.NoError(t, client.EndTransaction(t.Context(), test.second))
			}
			waitForCommittedText(t, c, test.expectedCommittedText)
		})
	}
}

func TestRecoveryKeepsACommitWithALostMarkerAfterLaterAborts(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers two clusters")
	}
	t.Parallel()
	for name, abortsInThePartition := range map[string]bool{"of another producer": true, "of its producer in another topic": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
			c.CreateTopic(api.CreateTopicRequest{Name: "other", GroupCount: 1})
			client := newTransactionalClient(c, "id", "events", kgo.TransactionTimeout(15*time.Minute))
			runTransaction(t, client, kgo.TryCommit, "k=first")
			waitForOutput(c, "first\n", "consume", "events")
			expectedText := "first\n"
			if abortsInThePartition {
				runTransaction(t, newTransactionalClient(c, "other", "events", kgo.TransactionTimeout(15*time.Minute)), kgo.TryAbort, "k=aborted")
				runTransaction(t, client, kgo.TryCommit, "k=second")
				expectedText += "second\n"
			} else {
				for _, outcome := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit} {
					require.NoError(t, client.BeginTransaction())
					require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "other"}).FirstErr())
					require.NoError(t, client.EndTransaction(t.Context(), outcome))
				}
			}
			c.MustRun("plain\n", "produce", "events")
			waitForOutput(c, expectedText+"plain\n", "consume", "events")
			recoverWithoutFirstMarker(t, c, kgo.TryCommit)
			waitForOutput(c, expectedText+"plain\n", "consume", "events")
		})
	}
}

// The second transaction starts while the first one's marker is pending, and the coordinator dies before it stores its completion.
func TestRepeatedMarkerCoversNoRecordOfTheNextTransaction(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers three clusters")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		first       kgo.TransactionEndTry
		losesMarker bool
	}{"commit": {kgo.TryCommit, true}, "abort": {kgo.TryAbort, true}, "intact commit marker": {kgo.TryCommit, false}} {
		first := test.first
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
			holder := c.WaitForLeader("events:0")
			id, coordinator := findRemoteCoordinator(t, c, holder)
			client := newTransactionalClient(c, id, "events", kgo.TransactionTimeout(15*time.Minute), transactionProtocols["version1"])
			writeTransaction(t, client, "k=first")
			c.Pause(holder)
			var resumption sync.WaitGroup
			resumption.Go(func() {
				time.Sleep(100 * time.Millisecond)
				c.Resume(holder)
			})
			require.NoError(t, client.EndTransaction(t.Context(), first))
			writeTransaction(t, client, "k=opening")
			resumption.Wait()
			require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
			c.Kill(coordinator)
			recoverWithDamage(t, c, func() { c.Restart(coordinator) }, func(content []byte) []int {
				positions := []int{bytes.Index(content, []byte("opening"))}
				if test.losesMarker {
					positions = append(positions, bytes.Index(content, []byte(markerTexts[first])))
				}
				return positions
			})
			expectedText := "plain\n"
			if first == kgo.TryCommit {
				expectedText = "first\nplain\n"
			}
			endsByRecovery := first == kgo.TryAbort || !test.losesMarker
			if !endsByRecovery {
				require.NoError(t, client.EndTransaction(t.Context(), kgo.TryAbort))
			}
			c.MustRun("plain\n", "produce", "events")
			waitForOutput(c, expectedText, "consume", "events")
			if endsByRecovery {
				require.Error(t, client.EndTransaction(t.Context(), kgo.TryCommit), "the commit would lack its intact record")
			}
		})
	}
}

// The recovered log ends with a record of the aborted transaction, and has lost the entry that opened it.
func TestCommitDuringAnOutageRevealsNoEarlierAbortedRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers a cluster")
	}
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "other", GroupCount: 1})
	client := newTransactionalClient(c, "id", "events", kgo.TransactionTimeout(15*time.Minute), transactionProtocols["version1"])
	runTransaction(t, client, kgo.TryAbort, "k=opening", "k=aborted")
	writeTransaction(t, client, "k=second")
	for range 3 {
		c.MustRun("later\n", "produce", "other")
	}
	recoverWithDamage(t, c, func() { require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit)) }, func(content []byte) []int {
		positions := []int{bytes.Index(content, []byte("opening"))}
		const pageBytes = 4096
		end := bytes.Index(content, []byte("second")) + 2*pageBytes
		for position := bytes.Index(content, []byte(markerTexts[kgo.TryAbort])); position < end; position += pageBytes {
			positions = append(positions, position)
		}
		return positions
	})
	c.MustRun("plain\n", "produce", "events")
	require.Contains(t, c.MustRun("", "consume", "events", "--uncommitted"), "aborted")
	var output string
	c.WaitUntil("the transaction ends", func(context.Context) error {
		if output = c.MustRun("", "consume", "events"); output == "" {
			return errors.New("no record is committed")
		}
		return nil
	})
	require.Equal(t, "plain\n", output)
}

// findRemoteCoordinator returns a transactional ID whose coordinator is not excluded.
func findRemoteCoordinator(t *testing.T, c *testcluster.Cluster, excluded ids.Node) (id string, coordinator ids.Node) {
	client, number := c.NewKafkaClient(), 0
	c.WaitUntil("another node coordinates an ID", func(ctx context.Context) error {
		number++
		id = fmt.Sprint("id", number)
		request := kmsg.NewPtrFindCoordinatorRequest()
		request.CoordinatorType, request.CoordinatorKeys = 1, []string{id}
		response, err := request.RequestWith(ctx, client)
		if err != nil {
			return err
		}
		require.Len(t, response.Coordinators, 1)
		found := response.Coordinators[0]
		if coordinator = ids.Node(found.NodeID); found.ErrorCode != 0 || coordinator == excluded {
			return fmt.Errorf("got node %d and error code %d", coordinator, found.ErrorCode)
		}
		return nil
	})
	return id, coordinator
}

// The transaction "second" is open during the outage. It must either fail to commit, or be visible.
func TestRecoveryHidesNoIntactRecordOfAnOpenTransactionThatCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers five clusters")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		losesAbortMarker, losesBegin, commitsDuringOutage bool
		expectedCommittedText                             string
	}{
		"abort marker":                          {true, false, false, "opening\nsecond\nplain\n"},
		"abort marker, committed in the outage": {true, false, true, "opening\nsecond\nplain\n"},
		"abort marker and begin":                {true, true, false, "plain\n"},
		"begin":                                 {false, true, false, "plain\n"},
		"begin, committed in the outage":        {false, true, true, "second\nplain\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
			client := newTransactionalClient(c, "id", "events", kgo.TransactionTimeout(15*time.Minute))
			runTransaction(t, client, kgo.TryAbort, "k=first")
			// The entry that opens a transaction shares its WAL write with the first batch.
			writeTransaction(t, client, "k=opening")
			require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("second")).FirstErr())
			c.MustRun("plain\n", "produce", "events")
			recoverWithDamage(t, c, func() {
				if test.commitsDuringOutage {
					require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
				}
			}, func(content []byte) (positions []int) {
				if test.losesAbortMarker {
					positions = append(positions, bytes.Index(content, []byte(markerTexts[kgo.TryAbort])))
				}
				if test.losesBegin {
					positions = append(positions, bytes.Index(content, []byte("opening")))
				}
				return positions
			})
			if test.losesBegin && !test.commitsDuringOutage {
				waitForCommittedText(t, c, test.expectedCommittedText)
				require.Error(t, client.EndTransaction(t.Context(), kgo.TryCommit))
			} else if !test.commitsDuringOutage {
				require.NoError(t, client.EndTransaction(t.Context(), kgo.TryCommit))
			}
			waitForCommittedText(t, c, test.expectedCommittedText)
		})
	}
}
