package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/raft"
)

type outputCounter struct{ writeCount, sendCount int }

func (c *outputCounter) IsWriting() bool { return false }

func (c *outputCounter) StartWrite() time.Duration { c.writeCount++; return 0 }

func (c *outputCounter) SendFrames(isDue bool) {
	if isDue {
		c.sendCount++
	}
}

func TestOnlyAppendsMakeOutputWaitForACycle(t *testing.T) {
	for kind, expectedCount := range map[raft.MessageKind]int{raft.MessageHeartbeat: 40, raft.MessageAppend: 10} {
		f := componenttest.NewFixture(t)
		var output outputCounter
		var pacer Pacer
		pacer.Init(f.Context, Dependencies{WAL: &output, Peers: &output})
		for range busyMessagesPerTick {
			pacer.CountMessage(kind)
		}
		pacer.TickBatching()
		for range 40 {
			pacer.StartOutput()
			f.RunFor(batchInterval / 4)
		}
		require.Equal(t, outputCounter{expectedCount, expectedCount}, output)
	}
}
