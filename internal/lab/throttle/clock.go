package throttle

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pacelog/internal/loadgen/hrtimer"
)

// wakeupLead wakes sleepers early by about the time that a wakeup takes. It also lets one timer expiry
// serve all sleepers within that interval.
const wakeupLead = int64(50 * time.Microsecond)

type sleeper struct {
	deadline int64
	wake     chan struct{}
}

// clock serves all precise sleeps of a process from one timer.
type clock struct {
	timer    *hrtimer.Timer
	channels sync.Pool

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
	now := getNow()
	if deadline-now <= wakeupLead {
		return
	}
	wake := c.channels.Get().(chan struct{})
	c.mutex.Lock()
	index, _ := slices.BinarySearchFunc(c.sleepers, deadline, func(s sleeper, deadline int64) int { return cmp.Compare(s.deadline, deadline) })
	c.sleepers = slices.Insert(c.sleepers, index, sleeper{deadline, wake})
	if index == 0 {
		c.timer.Set(time.Duration(deadline - now - wakeupLead/2))
	}
	c.mutex.Unlock()
	<-wake
	c.channels.Put(wake)
}

func (c *clock) run() {
	var due []sleeper
	for {
		c.timer.Wait()
		c.mutex.Lock()
		now := getNow()
		dueCount := 0
		for dueCount < len(c.sleepers) && c.sleepers[dueCount].deadline-now <= wakeupLead {
			dueCount++
		}
		due = append(due[:0], c.sleepers[:dueCount]...)
		if c.sleepers = slices.Delete(c.sleepers, 0, dueCount); len(c.sleepers) > 0 {
			c.timer.Set(time.Duration(c.sleepers[0].deadline - now - wakeupLead/2))
		}
		c.mutex.Unlock()
		for _, s := range due {
			s.wake <- struct{}{}
		}
	}
}
