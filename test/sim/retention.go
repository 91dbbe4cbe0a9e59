package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

// configHistory is the configurations that a topic has had, oldest first.
type configHistory struct {
	configs []controller.TopicConfig
	// firstValid is the index of the latest one that an operator saw confirmed. No group may follow an older one.
	firstValid int
}

func (c *cluster) recordTopicConfigs() {
	for name, topic := range c.catalog.Topics {
		if h := c.configHistories[name]; h == nil {
			c.configHistories[name] = &configHistory{configs: []controller.TopicConfig{topic.Config}}
		} else if h.configs[len(h.configs)-1] != topic.Config {
			h.configs = append(h.configs, topic.Config)
		}
	}
}

func (c *cluster) changeRetention() {
	name, p := c.drawTopicName(), c.drawProcess()
	if name == "" || p == nil {
		return
	}
	retentionBytes, retentionMillis := drawElement[int64](c.random, -1, 5000, 20000, 200000), drawElement[int64](c.random, -1, -1, 2000)
	h, done := c.configHistories[name], p.trackOperation(fmt.Sprintf("retention of %d bytes and %d ms for %s", retentionBytes, retentionMillis, name))
	startIndex := len(h.configs) - 1
	p.node.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: name, SetConfig: map[string]string{
		"retention.bytes": strconv.FormatInt(retentionBytes, 10), "retention.ms": strconv.FormatInt(retentionMillis, 10),
	}}}, commandTimeout, func(err error) {
		if done(err); err != nil {
			return
		}
		c.scheduler.After(c.profile.networkDelay, func() {
			index := slices.IndexFunc(h.configs[startIndex:], func(config controller.TopicConfig) bool {
				return config.RetentionBytes == retentionBytes && config.RetentionMillis == retentionMillis
			})
			if index < 0 {
				c.fail(checkRetention, "node %d confirmed a retention of %s that was never committed", p.config.ID, name)
			}
			h.firstValid = max(h.firstValid, startIndex+index)
			c.counts["retention change confirmed"]++
		})
	})
}

func (c *cluster) recordRetention(m *groupModel, retention replica.Retention) {
	c.logEvent("group %d commits retention %+v", m.id, retention)
	if retention.LogStart < m.retention.LogStart || retention.CompactionPoint < m.retention.CompactionPoint || retention.PurgePoint < m.retention.PurgePoint {
		c.fail(checkRetention, "group %d moves its retention back from %+v to %+v", m.id, m.retention, retention)
	}
	if group := c.catalog.Groups[m.id]; group != nil && group.Topic != "" {
		h := c.configHistories[group.Topic]
		if !slices.ContainsFunc(h.configs[h.firstValid:], func(config controller.TopicConfig) bool {
			return (retention.LogStart <= max(m.maxLogStart, m.retention.LogStart) || c.mayDeleteBelow(m, retention.LogStart, &config)) &&
				(config.Compact || retention.CompactionPoint == 0)
		}) {
			c.fail(checkRetention, "group %d commits %+v, which its configurations %+v do not allow", m.id, retention, h.configs[h.firstValid:])
		}
	}
	if retention.LogStart > m.retention.LogStart {
		c.counts["log start advanced"]++
	}
	if retention.CompactionPoint > m.retention.CompactionPoint {
		c.counts["compaction point advanced"]++
	}
	if retention.PurgePoint > m.retention.PurgePoint {
		c.counts["purge point advanced"]++
	}
	m.retention = retention
}

// recordAppendTime follows recordBatch. A batch that is dated too early would be deleted too early.
func (c *cluster) recordAppendTime(m *groupModel, appendTime time.Duration) {
	if len(c.clocks.skewedServers) == 0 && appendTime > c.getTime() {
		c.fail(checkRetention, "group %d commits a batch that is dated %v, although all clocks are correct", m.id, appendTime)
	}
	appendTime = min(appendTime, c.getTime()) // a batch exists when it commits, whatever a fast clock says
	// A fast clock may have dated earlier batches later, but they are at least as old as this one.
	for index := len(m.appendTimes) - 1; index >= 0 && m.appendTimes[index] > appendTime; index-- {
		m.appendTimes[index] = appendTime
	}
	m.appendTimes = append(m.appendTimes, appendTime)
	isFromClient := m.id != ids.MetadataGroup && !c.isCoordinatorGroup(m.id) && !m.batches[len(m.batches)-1].IsControl()
	if clockError, isBounded := c.getClockError(); isBounded && isFromClient {
		if appended := c.appends[m.batches[len(m.batches)-1].GetMaxTimestamp()]; appendTime < appended.createdTime-clockError-c.clocks.maxFrameAge {
			c.fail(checkRetention, "%v is dated %v, but was created at %v", appended, appendTime, appended.createdTime)
		}
	}
}

func (c *cluster) mayDeleteBelow(m *groupModel, logStart int64, config *controller.TopicConfig) bool {
	// Each limit deletes a prefix, and the longer prefix applies.
	retainedBytes, minAge := int64(0), time.Duration(math.MaxInt64)
	for index, data := range m.batches {
		if data.GetNextOffset() > logStart {
			retainedBytes += int64(len(data))
		}
		for offset := max(data.GetBaseOffset(), m.retention.LogStart); offset < min(data.GetNextOffset(), logStart); offset++ {
			if !m.isRemovable(offset, m.getNextOffset()) {
				minAge = min(minAge, c.getTime()-m.appendTimes[index])
			}
		}
	}
	switch {
	case !config.Delete:
		return false
	case config.RetentionBytes >= 0 && retainedBytes >= config.RetentionBytes:
		return true
	case config.RetentionMillis < 0:
		return false
	}
	clockError, isBounded := c.getClockError()
	if isBounded {
		c.counts["deletion by age checked"]++
	}
	return !isBounded || minAge >= time.Duration(config.RetentionMillis)*time.Millisecond-clockError
}
