package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/history"
	"pacelog/test/lab/throttle"
)

// receiveLatestOffset requires a retriable error, which it returns, or an offset of at least minOffset.
func (c *cluster) receiveLatestOffset(connection *history.Connection, minOffset int64) error {
	c.t.Helper()
	response, err := connection.Receive(probe.NewLatestOffsetRequest())
	if err != nil {
		return err
	}
	offset, err := history.GetLatestOffset(response)
	if err == nil {
		require.GreaterOrEqual(c.t, offset, minOffset)
	} else {
		require.True(c.t, kerr.IsRetriable(err), "%v", err)
	}
	return err
}

func TestF20ResumedLeaderServesNoStaleRead(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	c.createProbeTopic(nil)
	producerID := c.allocateProducerID()
	for sequence := range int32(3) {
		nodeA, nodeB, nodeC := c.getRoles(probeGroup)
		connection := c.connect(nodeA)
		_, err := connection.Call(probe.NewLatestOffsetRequest())
		require.NoError(t, err)
		c.Pause(nodeA)
		c.isolate(nodeA) // so that A cannot learn of its successor before it reads the request
		offset := c.produce([]ids.Node{nodeB, nodeC}, newProbeAppend(producerID, sequence, "key", []byte("value")))[0]
		require.NoError(t, connection.Send(probe.NewLatestOffsetRequest()))
		c.Resume(nodeA)
		require.Error(t, c.receiveLatestOffset(connection, offset+1))
		c.healNetwork()
		c.waitUntilInStep()
	}
	c.checkHistory()
}

func TestF20SuccessorReportsTheLatestOffset(t *testing.T) {
	c := startCluster(t, options{})
	c.createProbeTopic(nil)
	producerID := c.allocateProducerID()
	for sequence := range int32(4) {
		nodeA, nodeB, nodeC := c.getRoles(probeGroup)
		connections := []*history.Connection{c.connect(nodeB), c.connect(nodeC)}
		offset := c.produce([]ids.Node{nodeA}, newProbeAppend(producerID, sequence, "key", []byte("value")))[0]
		c.Kill(nodeA)
		c.WaitUntil("the successor answers", func(context.Context) (err error) {
			for attempt := range 200 {
				connection := connections[attempt%2]
				_, err = connection.Fetch(probe, offset+1, 1, false)
				require.NotErrorIs(t, err, kerr.OffsetOutOfRange)
				if connection.Send(probe.NewLatestOffsetRequest()) == nil && c.receiveLatestOffset(connection, offset+1) == nil {
					return nil
				}
			}
			return fmt.Errorf("neither node leads: %w", err)
		})
		c.Restart(nodeA)
		c.waitUntilInStep()
	}
	c.checkHistory()
}

func TestF20ReplicaInCatchUpRefusesOrLabelsReads(t *testing.T) {
	c, _, nodeC := startSnapshotTransfer(t)
	gap := c.waitForGap(nodeC).Gaps[0]
	response, err := c.HTTPClient.Get(c.GetURL(nodeC) + "/v1/topics/load/partitions/0/records?consistency=local&limit=1&timeout_ms=200")
	require.NoError(t, err)
	defer response.Body.Close()
	var label struct {
		node.Position
		Node ids.Node
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&label))
	_, fetchErr := c.connect(nodeC).Fetch(history.TopicPartition{Topic: loadTopic}, gap.End-1, 1, true)
	require.NotEmpty(t, c.getReplica(nodeC, loadGroup).Gaps, "the reads came before the end of the catch-up")
	if response.StatusCode != http.StatusServiceUnavailable {
		require.Equal(t, nodeC, label.Node)
		require.False(t, label.IsLeader)
		require.Less(t, label.LogEnd, gap.End)
	}
	require.True(t, kerr.IsRetriable(fetchErr), "%v", fetchErr)
	c.setLimits(throttle.Limits{}, nodeC)
	c.checkHistory()
}
