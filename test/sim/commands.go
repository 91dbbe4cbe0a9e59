package sim

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const (
	checkCommandOrder = "command order"
	// sequenceSetting has no effect. The operator sets it to increasing numbers, one command at a time.
	sequenceSetting = "segment.ms"
)

type commandSequence struct {
	isRunning  bool
	lastNumber int
	// committedNumbers holds the highest number that each topic has had.
	committedNumbers map[[16]byte]int
}

// cutMetadataLink lasts until the faults end.
func (c *cluster) cutMetadataLink() {
	leader, target := c.findLeader(ids.MetadataGroup), c.drawFaultTarget().config.ID
	if leader == nil || leader.config.ID == target || c.faults.hasCutMetadataLink {
		return
	}
	c.logEvent("the link between nodes %d and %d is cut", leader.config.ID, target)
	c.faults.hasCutMetadataLink = true
	c.faults.undos = append(c.faults.undos, sync.OnceFunc(c.blockRoutes([]route{{leader.config.ID, target}, {target, leader.config.ID}})))
}

// delayCommand delays the frames that carry one command. The operator gives it up, and sends the next through any node.
func (c *cluster) delayCommand() {
	name, p := c.drawTopicName(), c.drawProcess()
	if name == "" || p == nil || c.commands.isRunning {
		return
	}
	c.commands.isRunning = true
	if c.canInjectFault() {
		p.commandDelay = c.drawDuration(time.Second, 9*time.Second)
	}
	c.setNextNumber(p, name)
	c.scheduler.After(c.drawDuration(600*time.Millisecond, 2*time.Second), func() {
		if p.commandDelay, c.commands.isRunning = 0, false; c.isLoadStopped {
			return
		}
		if next := c.drawProcess(); next != nil {
			c.setNextNumber(next, name)
		}
	})
}

func (c *cluster) setNextNumber(p *process, name string) {
	c.commands.lastNumber++
	number := c.commands.lastNumber
	p.node.Execute(controller.Command{
		AlterTopic:  &controller.AlterTopic{Name: name, SetConfig: map[string]string{sequenceSetting: strconv.Itoa(number)}},
		IsAbandoned: func() bool { return c.commands.lastNumber != number },
	}, commandTimeout, p.trackOperation("change number "+strconv.Itoa(number)))
}

// checkCommandNumbers follows each commit of the metadata group.
func (c *cluster) checkCommandNumbers() {
	if c.commands.committedNumbers == nil {
		c.commands.committedNumbers = map[[16]byte]int{}
	}
	for _, name := range slices.Sorted(maps.Keys(c.catalog.Topics)) {
		topic := c.catalog.Topics[name]
		number, _ := strconv.Atoi(topic.Overrides[sequenceSetting]) // 0 if it is not set
		if previous := c.commands.committedNumbers[topic.ID]; number < previous {
			c.fail(checkCommandOrder, "change number %d of topic %s undoes number %d", number, name, previous)
		}
		c.commands.committedNumbers[topic.ID] = number
	}
}
