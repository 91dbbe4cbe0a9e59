package sim

import (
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
	t.Run("records", func(t *testing.T) {
		runScenario(t, 3, 3, func(s *scenario) {
			s.fillAllDisks()
			m := s.getDataModel()
			m.maxLogStart = m.getNextOffset()
			s.awaitCall("deletion", func(done func(error)) { s.awaitLeader().process.node.DeleteRecords(dataGroup, m.maxLogStart, done) })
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
