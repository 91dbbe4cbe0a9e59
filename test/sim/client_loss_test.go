package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

func newUniformLoss(rate float64) func(int) float64 { return func(int) float64 { return rate } }

// setClientLoss gives the first leader of dataGroup one rate per client host, and the other servers another.
func (s *scenario) setClientLoss(getLeaderRate, getFollowerRate func(hostIndex int) float64) {
	s.leader.uplink.getClientRetransmissionRate = getLeaderRate
	for _, follower := range s.followers {
		follower.uplink.getClientRetransmissionRate = getFollowerRate
	}
}

// runClientLoad sends 100 appends per second to each group, and returns the share that was acknowledged within the target.
func (s *scenario) runClientLoad(duration time.Duration, groups []ids.Group) float64 {
	var sentCount, promptCount float64
	for end := s.getTime() + duration; s.getTime() < end; s.scheduler.RunFor(10 * time.Millisecond) {
		for index := range groups {
			// The rotation gives each group every client host.
			client := s.addProducer(plainProducer, groups[(index+int(sentCount)/(clientHostCount*len(groups)))%len(groups)])
			client.produce([]batch.Record{{Key: []byte("key")}})
			s.scheduler.After(grayLatencyTarget, func() {
				if client.acknowledgedOffset >= 0 {
					promptCount++
				}
			})
		}
		sentCount += float64(len(groups))
	}
	s.scheduler.RunFor(grayLatencyTarget)
	return promptCount / sentCount
}

func TestPacketLossOnClientLinksAloneMovesTheGroups(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		s.setClientLoss(newUniformLoss(0.05), newUniformLoss(0))
		require.Less(t, s.runClientLoad(10*time.Second, groups), 0.99)
		require.Zero(t, countLedGroups(s.leader, groups))
		require.GreaterOrEqual(t, s.runClientLoad(2*time.Second, groups), 0.99)
		require.Equal(t, []string{leadership.ReasonLatency}, s.listChangeReasons(dataGroup))
	})
}

func TestPacketLossOnLightlyUsedClientLinksMovesTheGroupsToPeersWithClients(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		s.setClientLoss(newUniformLoss(0.05), newUniformLoss(0))
		hostIndex := 0
		for end := s.getTime() + 2*time.Minute; s.getTime() < end && countLedGroups(s.leader, groups) > 0; s.scheduler.RunFor(100 * time.Millisecond) {
			hostIndex++
			for index := range groups { // 20 appends per second and node
				s.addProducer(plainProducer, groups[(index+hostIndex*len(groups)/clientHostCount)%len(groups)]).produce([]batch.Record{{Key: []byte("key")}})
			}
		}
		require.Zero(t, countLedGroups(s.leader, groups))
	})
}

// Without groups, the node has no producers whose loss it could measure.
func TestNodeWithLastingClientLossGetsNoGroupsAgain(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		s.setClientLoss(newUniformLoss(0.05), newUniformLoss(0))
		s.runClientLoad(10*time.Second, groups)
		require.Zero(t, countLedGroups(s.leader, groups))
		s.scheduler.RunFor(2 * time.Minute)
		var err error
		if groupCount := countLedGroups(s.leader, groups); groupCount > 0 {
			err = fmt.Errorf("the node with packet loss leads %d groups again", groupCount)
		}
		expectedtest.RequireFailure(t, err, "groups again")
	})
}

// The other nodes have no clients, and each host of this one sends only a few appends. The nodes observe the same if the
// clients cause the loss, as in the last case of TestPacketLossOfTheClientsMovesNoLeader.
func TestPacketLossOnLightlyUsedClientLinksMovesTheGroups(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		s.setClientLoss(newUniformLoss(0.05), newUniformLoss(0))
		const appendCount = 200
		lateCount := 0
		for range appendCount {
			client := s.addProducer(plainProducer, dataGroup)
			client.produce([]batch.Record{{Key: []byte("key")}})
			if s.scheduler.RunFor(grayLatencyTarget); client.acknowledgedOffset < 0 {
				lateCount++
			}
		}
		require.Greater(t, lateCount, appendCount/100)
		var err error
		if groupCount := countLedGroups(s.leader, groups); groupCount > 0 {
			err = fmt.Errorf("the node with packet loss still leads %d groups", groupCount)
		}
		expectedtest.RequireFailure(t, err, "the node with packet loss still leads")
	})
}

func TestPacketLossOfTheClientsMovesNoLeader(t *testing.T) {
	t.Parallel()
	getRateOfTenBadHosts := func(hostIndex int) float64 { return 0.5 * float64(1-min(hostIndex/10, 1)) }
	for name, test := range map[string]struct {
		getLeaderRate, getFollowerRate func(int) float64
		groupCount                     int
	}{
		"ten hosts, toward one node":  {getRateOfTenBadHosts, newUniformLoss(0), 6},
		"all hosts, toward all nodes": {newUniformLoss(0.05), newUniformLoss(0.05), 6},
		"all hosts of the only group": {newUniformLoss(0.1), newUniformLoss(0.1), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runGrayScenario(t, func(s *scenario, groups []ids.Group) {
				s.setClientLoss(test.getLeaderRate, test.getFollowerRate)
				require.Less(t, s.runClientLoad(12*time.Second, groups[:test.groupCount]), 0.99)
				s.requireNoLeaderChange(groups)
			})
		})
	}
}
