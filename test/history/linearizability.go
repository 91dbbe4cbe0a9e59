package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// windowOperationCount bounds one search, whose memory grows with the square of its length.
const windowOperationCount = 256

// transition is an operation that finds the log end at from and leaves it at to. A read changes nothing.
type transition struct {
	from, to             int64
	callTime, returnTime time.Duration
}

// listTransitions returns the appends and the linearizable reads in the order of their offsets.
func (c *checker) listTransitions() []transition {
	var transitions []transition
	for offset, id := range c.log {
		if id == foreignRecord {
			transitions = append(transitions, transition{int64(offset), int64(offset) + 1, 0, never})
		} else if sent := c.Appends[id.Append]; id.Index == 0 {
			knownTime := c.placements[id.Append].knownTime
			if knownTime < sent.CallTime {
				c.report(RefusedWritten, "append %d was read at %v, but every attempt before %v was refused", id.Append, knownTime, sent.CallTime)
			}
			transitions = append(transitions, transition{int64(offset), int64(offset) + int64(sent.RecordCount), min(sent.CallTime, knownTime), knownTime})
		}
	}
	for _, read := range c.Reads {
		if read.IsLinearizable && !read.IsOutOfRange {
			transitions = append(transitions, transition{read.LogEnd, read.LogEnd, read.CallTime, read.ReturnTime})
		}
	}
	slices.SortFunc(transitions, func(a, b transition) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	return transitions
}

// checkLinearizability searches window by window. Each window but the first starts with an append, so all
// earlier operations precede all of its own. That holds exactly if the latest earlier call does, which the
// window therefore includes as a read.
func (c *checker) checkLinearizability() {
	var boundary transition
	for remaining := c.listTransitions(); len(remaining) > 0; {
		length := min(windowOperationCount, len(remaining))
		for length < len(remaining) && remaining[length].from == remaining[length].to {
			length++
		}
		window := append([]transition{boundary}, remaining[:length]...)
		if !isLinearizable(window) {
			c.reportWindow(window)
		}
		for _, operation := range window {
			boundary.callTime = max(boundary.callTime, operation.callTime)
		}
		boundary.from, boundary.to, boundary.returnTime = window[length].to, window[length].to, boundary.callTime
		remaining = remaining[length:]
	}
}

func isLinearizable(window []transition) bool {
	operations := make([]porcupine.Operation, len(window))
	for index := range window {
		operations[index] = porcupine.Operation{Input: &window[index], Call: int64(window[index].callTime), Return: int64(window[index].returnTime)}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return window[0].from },
		Step: func(logEnd, input, _ any) (bool, any) {
			operation := input.(*transition)
			return logEnd.(int64) == operation.from, operation.to
		},
	}, operations)
}

// reportWindow names a pair of operations whose offsets contradict their times, if there is one.
func (c *checker) reportWindow(window []transition) {
	for index, earlier := range window {
		for _, later := range window[index+1:] {
			if later.returnTime < earlier.callTime && later.to > earlier.from {
				c.report(NotLinearizable, "the log end was known to be %d at %v, but an operation that started at %v found it at or below %d",
					later.to, later.returnTime, earlier.callTime, earlier.from)
				return
			}
		}
	}
	c.report(NotLinearizable, "a log end between %d and %d lies inside a batch", window[0].from, window[len(window)-1].to)
}
