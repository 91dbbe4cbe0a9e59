package sim

import (
	"errors"

	"pacelog/internal/node"
)

const maxRemapAttemptCount = 50

// remapAppend acts as a front end whose topic has gained groups while it retries a named producer's append. It
// asks the previous group about the append, which the earlier attempts still race with.
func (c *cluster) remapAppend() {
	if len(c.producers) == 0 {
		return
	}
	p := drawElement(c.random, c.producers...)
	if p.kind != namedProducer {
		return
	}
	p.target = c.drawProcess() // Unless it leads, a retry comes after the question.
	if a := p.produce(c.drawRecords()); a != nil {
		m := c.getModel(p.group)
		m.addedGroupCount++
		c.findPreviousAppend(a, 1+m.addedGroupCount, maxRemapAttemptCount)
	}
}

func (c *cluster) findPreviousAppend(a *appendModel, groupCount, attemptCount int) {
	target := c.findLeader(a.producer.group)
	if target == nil || attemptCount == 0 {
		return
	}
	finish := target.beginCall("lookup", func() {})
	target.node.StartLookup(&node.Lookup{
		Group: a.producer.group, Kind: node.LookupPreviousAppend, Consistency: node.Linearizable, Term: node.NoTerm, Append: a.buildNamedProducer(groupCount),
		Done: func(result node.LookupResult) {
			finish()
			c.scheduler.After(c.profile.networkDelay, func() {
				switch {
				case errors.Is(result.Err, node.ErrUnavailable):
					c.findPreviousAppend(a, groupCount, attemptCount-1)
				case result.Err != nil:
				case result.IsDuplicate && result.Offset != a.offset || !result.IsDuplicate && a.offset >= 0:
					c.fail(checkAtMostOnce, "node %d answers %+v about %v", target.config.ID, result, a)
				case result.IsDuplicate:
					c.counts["remapped append was a duplicate"]++
				default:
					a.isRemapped = true
					c.counts["append remapped"]++
				}
			})
		},
	})
}
