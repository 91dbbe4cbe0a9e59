package throttle

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/loadgen/hrtimer"
)

const (
	// coalescingInterval lets one timer expiry serve all sleepers that are due within it.
	coalescingInterval = int64(50 * time.Microsecond)
	maxLead            = int64(300 * time.Microsecond)
	leadStep           = int64(2 * time.Microsecond)
)

type sleeper struct {
	deadline int64
	wake     chan struct{}
}

// clock serves all precise sleeps of a process from one timer.
type clock struct {
	timer    *hrtimer.Timer
	channels sync.Pool
	// lead is how early a sleeper is woken. It follows the median time that a wakeup takes, which is some
	// hundred microseconds on an idle virtual machine.
	lead atomic.Int64

	mutex    sync.Mutex
	sleepers []sleeper // by deadline; a new one mostly goes last
}

var getClock = sync.OnceValues(func() (*clock, error) {
	timer, err := hrtimer.New()
	if err != nil {
		return nil, err
	}
	c := &clock{timer: timer, channels: sync.Pool{New: func() any { return make(chan struct{}, 1) }}}
	go c.run()
	return c, nil
})

func getNow() int64 { return time.Now().UnixNano() }

func (c *clock) sleepUntil(deadline int64) {
	now, lead := getNow(), c.lead.Load()
	if deadline-now <= max(lead/2, coalescingInterval) {
		return
	}
	defer c.adjustLead(deadline)
	deadline -= lead
	wake := c.channels.Get().(chan struct{})
	c.mutex.Lock()
	index, _ := slices.BinarySearchFunc(c.sleepers, deadline, func(s sleeper, deadline int64) int { return cmp.Compare(s.deadline, deadline) })
	c.sleepers = slices.Insert(c.sleepers, index, sleeper{deadline, wake})
	if index == 0 {
		c.timer.Set(time.Duration(deadline - now))
	}
	c.mutex.Unlock()
	<-wake
	c.channels.Put(wake)
}

func (c *clock) adjustLead(deadline int64) {
	step := leadStep
	if getNow() < deadline {
		step = -step
	}
	c.lead.Store(min(max(c.lead.Load()+step, 0), maxLead))
}

func (c *clock) run() {
	var due []sleeper
	for {
		c.timer.Wait()
		c.mutex.Lock()
		now := getNow()
		dueCount := 0
		for dueCount < len(c.sleepers) && c.sleepers[dueCount].deadline-now <= coalescingInterval {
			dueCount++
		}
		due = append(due[:0], c.sleepers[:dueCount]...)
		if c.sleepers = slices.Delete(c.sleepers, 0, dueCount); len(c.sleepers) > 0 {
			c.timer.Set(time.Duration(c.sleepers[0].deadline - now))
		}
		c.mutex.Unlock()
		for _, s := range due {
			s.wake <- struct{}{}
		}
	}
}
