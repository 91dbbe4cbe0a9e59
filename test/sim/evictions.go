package sim

import (
	"log/slog"
	"slices"
	"strconv"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// startEvictions keeps the producer tables tiny, so that most appends, retries and lookups need the producer store.
func (c *cluster) startEvictions() {
	limit := drawElement(c.random, 1, 2, 4)
	settings := map[string]string{"producers.max.per.group": strconv.Itoa(limit), "producer.expiry": "1s"}
	c.repeatAction(time.Second, func() {
		if c.catalog.Settings.MaxProducersPerGroup != limit {
			c.executeCommand(controller.Command{AlterSettings: &controller.AlterSettings{Set: settings}})
		}
	})
	c.repeatAction(c.profile.duration/100, func() {
		if p := c.addRandomProducer(); p != nil {
			p.produce(c.drawRecords())
			drawElement(c.random, c.producers...).retryLastAppend()
			c.retryOldAppend()
			drawElement(c.random, c.producers...).produce(c.drawRecords())
		}
	})
}

// retryLastAppend makes an idle producer send its last committed append again.
func (p *producer) retryLastAppend() {
	if a := p.lastCommitted; a != nil && a.epoch == p.epoch && p.kind != plainProducer && len(p.window) == 0 {
		p.retryAppend(a)
	}
}

// retryOldAppend repeats any committed append of an idle Kafka producer, which its leader may have to find in the log.
func (c *cluster) retryOldAppend() {
	a := drawElement(c.random, c.appends...)
	if p := a.producer; p.kind == kafkaProducer && a.offset >= 0 && a.epoch == p.epoch && len(p.window) == 0 {
		p.retryAppend(a)
	}
}

func (p *producer) retryAppend(a *appendModel) {
	a.isFinished, a.retryTime, p.window = false, 0, []*appendModel{a}
	p.cluster.counts["finished append retried"]++
	p.fillWindow()
}

// checkEvictionCopies is checkGroupCopies for the producer stores: no gap may remove one of the majority's copies.
func (c *cluster) checkEvictionCopies(m *groupModel, recovered map[ids.Node]map[ids.Group]*replica.Replica) {
	getGaps := func(member raft.Member) []segment.Range {
		r, destroyed := recovered[member.Node][m.id], &c.getServer(member.Node).damage
		isExcused := destroyed.incarnations[member.Incarnation] || destroyed.stores[store{member.Incarnation, m.id}]
		if r == nil || r.GetSelf().ID != member.ID || isExcused || m.membership.IsJoint() {
			return nil
		}
		return r.GetProducerStore().GetGaps()
	}
	for _, member := range m.membership.Members {
		for _, gap := range getGaps(member) {
			containsStart := func(other segment.Range) bool { return other.Start <= gap.Start && gap.Start < other.End }
			if !m.membership.HasQuorum(func(voter raft.Member) bool { return !slices.ContainsFunc(getGaps(voter), containsStart) }) {
				c.fail(checkCopies, "eviction %d of group %d is not durable on a majority", gap.Start, m.id)
			}
			c.counts["gap in producer state"]++
		}
	}
}

// explainsDroppedProducers reports whether the simulator has damaged the file that record names.
func (d *damage) explainsDroppedProducers(record *slog.Record) (isExplained bool) {
	record.Attrs(func(attribute slog.Attr) bool {
		if path := attribute.Value.String(); attribute.Key == "file" {
			_, isDamaged := d.fileEnds[path]
			isExplained = isDamaged || d.misreadPaths[path] || d.incarnations[parseStore(path).incarnation]
		}
		return true
	})
	return isExplained
}
