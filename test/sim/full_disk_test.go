package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

// fillAllDisks appends until the group has refused everything for five seconds.
func (s *scenario) fillAllDisks() {
	for _, filled := range s.servers {
		filled.disk.SetCapacity(4 << 20)
	}
	value := make([]byte, 2000)
	for i := range value {
		value[i] = byte(s.random.Uint32())
	}
	for idleSince, end := s.getTime(), int64(0); s.getTime()-idleSince < 5*time.Second; s.scheduler.RunFor(10 * time.Millisecond) {
		if leader := s.findLeader(dataGroup); leader != nil {
			s.sendRecord(leader.server, "key", string(value))
		}
		if next := s.getDataModel().getNextOffset(); next != end {
			idleSince, end = s.getTime(), next
		}
		require.Less(s.t, s.getTime(), 10*time.Minute, "the disks never fill")
	}
}

func TestDeletionFreesFullDisks(t *testing.T) {
	t.Parallel()
	t.Run("records", func(t *testing.T) {
		runScenario(t, 3, 3, func(s *scenario) {
			s.fillAllDisks()
			m := s.getDataModel()
			m.maxLogStart = m.getNextOffset()
			s.awaitCall("deletion", func(done func(error)) { s.awaitLeader().process.node.DeleteRecords(dataGroup, m.maxLogStart, 0, done) })
			s.scheduler.RunFor(10 * time.Second)
			s.appendKeys(s.awaitLeader(), "a")
		})
	})
	t.Run("topic after a power loss", func(t *testing.T) {
		runScenario(t, 3, 3, func(s *scenario) {
			s.fillAllDisks()
			for _, restarted := range s.servers {
				restarted.cutPower()
				restarted.start()
			}
			s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: topicName}})
		})
	})
}

// appendPastCapacity sends twice the capacity of the given followers' disks, which are smaller than the leader's.
func (s *scenario) appendPastCapacity(followers []*server) {
	const capacityBytes = 16 << 20
	for _, filled := range followers {
		filled.disk.SetCapacity(capacityBytes)
	}
	value := make([]byte, 8000)
	for range 2 * capacityBytes / len(value) {
		for i := range value {
			value[i] = byte(s.random.Uint32())
		}
		s.sendRecord(s.leader, "key", string(value))
		s.scheduler.RunFor(10 * time.Millisecond)
	}
	s.scheduler.RunFor(10 * time.Second)
}

func TestFullFollowersRecover(t *testing.T) {
	t.Parallel()
	for name, freeSpace := range map[string]func(*scenario){
		"deletion": func(s *scenario) {
			m := s.getDataModel()
			m.maxLogStart = m.getNextOffset()
			s.awaitCall("deletion", func(done func(error)) { s.leader.process.node.DeleteRecords(dataGroup, m.maxLogStart, 0, done) })
		},
		"compaction": (*scenario).compactEverything,
	} {
		for _, fullCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s with %d full", name, fullCount), func(t *testing.T) {
				runScenario(t, 3, 3, func(s *scenario) {
					s.appendPastCapacity(s.followers[:fullCount])
					freeSpace(s)
					s.waitUntil("free space on the followers", time.Minute, func() bool {
						return !slices.ContainsFunc(s.followers, func(follower *server) bool {
							freeBytes, totalBytes, _ := follower.disk.GetSpace("/") // memfs does not fail
							return freeBytes < totalBytes/4
						})
					})
					s.scheduler.RunFor(tailExpiry) // the leader learns of the space
					s.appendKeys(s.leader, "a")
				})
			})
		}
	}
}
