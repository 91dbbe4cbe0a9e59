package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestRepairWithOneReceiverDownKeepsTheRackLimit(t *testing.T) {
	for downRack := range 2 {
		m := newModel(t, 1, 1, 1)
		m.createTopic("fleet", 3, 3)
		receivers := []ids.Node{m.addNode(0), m.addNode(1)}
		m.downtimes[receivers[downRack]] = time.Second
		require.Nil(t, m.setState(1, NodeDecommissioning))
		require.Nil(t, m.setState(2, NodeDecommissioning))
		m.reconcileOnce()
		m.requireNoRackMajority()
		require.Equal(t, len(m.catalog.Groups), m.countPlacements(receivers[1-downRack]))
	}
}
