package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
)

// runLoad sends one incompressible record per interval to each group, without retries. It returns the share that
// committed within maxDelay.
func (s *scenario) runLoad(duration, interval, maxDelay time.Duration, valueBytes int, groups ...ids.Group) float64 {
	var sentCount, promptCount float64
	random := rand.NewChaCha8([32]byte{})
	for end := s.getTime() + duration; s.getTime() < end; s.scheduler.RunFor(interval) {
		for _, id := range groups {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value)
			sent := s.addProducer(plainProducer, id).produce([]batch.Record{{Key: []byte("key"), Value: value}})
			sentCount++
			s.scheduler.After(maxDelay, func() {
				if sent.offset >= 0 {
					promptCount++
				}
			})
		}
	}
	s.scheduler.RunFor(maxDelay)
	return promptCount / sentCount
}

// transferLeader starts the group's minute.
func (s *scenario) transferLeader(target *server) {
	s.awaitCall("a transfer", func(done func(error)) {
		s.awaitLeader().process.node.TransferLeader(dataGroup, target.config.ID, true, done)
	})
	s.scheduler.RunFor(time.Second)
}

// listChangeReasons omits the first election.
func (s *scenario) listChangeReasons(id ids.Group) (reasons []string) {
	for _, change := range s.getModel(id).changes[1:] {
		reasons = append(reasons, change.Cause.Reason)
	}
	return reasons
}

func TestLeaderThatCannotCommitStepsDownWithinItsMinute(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		runScenario(t, replicaCount, replicaCount, func(s *scenario) {
			faulty := s.followers[0]
			s.transferLeader(faulty)
			faulty.uplink.dropsLargePackets = true
			s.runLoad(3*time.Second, 100*time.Millisecond, 0, 2000, dataGroup)
			require.InDelta(t, 1, s.runLoad(10*time.Second, 100*time.Millisecond, 50*time.Millisecond, 2000, dataGroup), 0)
			require.Equal(t, []string{leadership.ReasonOperator, leadership.ReasonStall}, s.listChangeReasons(dataGroup))
			faulty.uplink = uplink{}
		})
	}
}

func TestGroupsLeaveADegradedUplinkOnceAndReturnAfterItsRepair(t *testing.T) {
	t.Parallel()
	for reason, fault := range map[string]uplink{
		leadership.ReasonStall: {dropsLargePackets: true}, leadership.ReasonSlowLink: {bytesPerSecond: 150e3},
	} {
		t.Run(reason, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				s.execute(controller.Command{CreateTopic: &controller.CreateTopic{
					Name: "more", GroupCount: 5, ReplicaCount: 3, Config: map[string]string{"cleanup.policy": "delete"},
				}})
				s.scheduler.RunFor(5 * time.Second)
				groups := append([]ids.Group{dataGroup}, s.catalog.Topics["more"].Groups...)
				isLed := func(id ids.Group) bool { return s.leader.getReplica(id).IsEstablishedLeader() }
				expected := map[ids.Group][]string{}
				for _, id := range groups {
					if isLed(id) {
						expected[id] = []string{reason}
					}
				}
				s.leader.uplink = fault
				s.runLoad(8*time.Second, 250*time.Millisecond, 0, 12_000, groups...)
				require.InDelta(t, 1, s.runLoad(3*time.Minute, 5*time.Second, 50*time.Millisecond, 12_000, groups...), 0)
				for _, id := range groups {
					require.Equal(t, expected[id], s.listChangeReasons(id), "group %d", id)
				}
				s.leader.uplink = uplink{}
				s.waitUntil("balancing", 4*time.Minute, func() bool { return slices.ContainsFunc(groups, isLed) })
			})
		})
	}
}

func TestEquallyDegradedUplinksMoveNoLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault      uplink
		delay      time.Duration
		interval   time.Duration
		valueBytes int
	}{
		"flooded":               {uplink{bytesPerSecond: 1250e3}, 0, 10 * time.Millisecond, 16_000},
		"one batch in 4 s":      {uplink{bytesPerSecond: 25e3}, 0, 10 * time.Second, 100_000},
		"long":                  {uplink{}, 200 * time.Millisecond, 50 * time.Millisecond, 2000},
		"large packets dropped": {uplink{dropsLargePackets: true}, 0, time.Second, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				for _, degraded := range s.servers {
					degraded.uplink, degraded.extraNetworkDelay = test.fault, test.delay
				}
				require.Less(t, s.runLoad(20*time.Second, test.interval, 50*time.Millisecond, test.valueBytes, dataGroup), 0.1)
				require.Empty(t, s.listChangeReasons(dataGroup))
				for _, repaired := range s.servers {
					repaired.uplink, repaired.extraNetworkDelay = uplink{}, 0
				}
			})
		})
	}
}

func TestFullLeaderCommitsThroughItsFollowersForItsMinute(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int64{0, 4 << 10} {
		t.Run(fmt.Sprint(freeBytes, " bytes free"), func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				free := s.leader.fillDisk(freeBytes)
				s.runLoad(3*time.Second, 20*time.Millisecond, 0, 2000, dataGroup)
				free()
				s.runLoad(3*time.Second, 20*time.Millisecond, 0, 2000, dataGroup)
				full := s.awaitLeader()
				free = full.fillDisk(freeBytes)
				// The load is over twice the leader's memory.
				for range 10 {
					offset := s.getDataModel().getNextOffset()
					require.InDelta(t, 1, s.runLoad(5*time.Second, 20*time.Millisecond, 50*time.Millisecond, 2000, dataGroup), 0)
					part := s.readGroup(full, dataGroup, offset+200, node.Linearizable)
					require.NoError(t, part.Err, "a consumer that is 1 s behind reads from memory")
					s.checkDurableCopies()
				}
				require.Len(t, s.listChangeReasons(dataGroup), 1)
				s.runLoad(5*time.Second, 20*time.Millisecond, 0, 2000, dataGroup)
				require.Equal(t, []string{leadership.ReasonDisk, leadership.ReasonDisk}, s.listChangeReasons(dataGroup))
				free()
			})
		})
	}
}

func TestFullLeaderDoesNotCountItsOwnCopy(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		full := s.followers[0]
		s.transferLeader(full)
		free := full.fillDisk(0)
		s.runLoad(2*time.Second, 20*time.Millisecond, 50*time.Millisecond, 2000, dataGroup)
		resume := s.leader.suspendDisk()
		sent := s.sendRecord(full, "key", "value")
		s.scheduler.RunFor(500 * time.Millisecond)
		require.Negative(t, sent.offset, "only one disk holds the record")
		resume()
		s.awaitAcknowledgement(sent)
		full.cutPower()
		free()
		full.start()
	})
}

func TestFullLeaderStoresEverythingOnceItHasSpace(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		full := s.followers[0]
		s.transferLeader(full)
		free := full.fillDisk(0)
		s.runLoad(5*time.Second, 20*time.Millisecond, 0, 2000, dataGroup)
		require.NotEmpty(t, full.getReplica(dataGroup).GetGaps())
		free()
		end := s.getDataModel().getNextOffset()
		require.InDelta(t, 1, s.runLoad(5*time.Second, 20*time.Millisecond, 50*time.Millisecond, 2000, dataGroup), 0)
		require.GreaterOrEqual(t, full.getReplica(dataGroup).GetDurableEnd(), end)
		require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(dataGroup))
	})
}

func TestSingleStalledAppendMovesItsGroup(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.leader.uplink.dropsLargePackets = true
		sent := s.addProducer(kafkaProducer, dataGroup).produce([]batch.Record{{Key: []byte("key"), Value: make([]byte, 16_000)}})
		s.scheduler.RunFor(3 * time.Second)
		require.Equal(t, []string{leadership.ReasonStall}, s.listChangeReasons(dataGroup))
		s.awaitAcknowledgement(sent)
		s.leader.uplink = uplink{}
	})
}

func TestIdleGroupsLeaveAKnownDegradedUplinkWithoutAnAppend(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "more", GroupCount: 9, ReplicaCount: 3}})
		s.scheduler.RunFor(5 * time.Second)
		led := slices.DeleteFunc(slices.Clone(s.catalog.Topics["more"].Groups), func(id ids.Group) bool {
			return !s.leader.getReplica(id).IsEstablishedLeader()
		})
		require.Greater(t, len(led), 1)
		sendLargeRecord := func(id ids.Group) {
			p := s.addProducer(kafkaProducer, id)
			p.target = s.leader.process
			p.produce([]batch.Record{{Key: []byte("key"), Value: make([]byte, maxPacketBytes)}})
		}
		s.leader.uplink.dropsLargePackets = true
		sendLargeRecord(dataGroup)
		s.scheduler.RunFor(4 * leadership.StallTimeout)
		for _, id := range led {
			require.Equal(t, []string{leadership.ReasonStall}, s.listChangeReasons(id), "group %d", id)
		}
		s.leader.uplink = uplink{}
	})
}
