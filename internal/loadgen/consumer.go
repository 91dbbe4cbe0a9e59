package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// consumer is one Driver.Read with its position in each group.
type consumer struct {
	groups    []int
	positions []atomic.Int64 // by group: the offset after the last record that was visited
	cancel    context.CancelFunc
	stopped   context.Context // ends once Read has returned
	err       error
}

// startConsumer reads this process's groups from startOffsets, or from the earliest record if that is nil.
func (r *Runner) startConsumer(ctx context.Context, startOffsets []int64, visit Visitor) *consumer {
	c := &consumer{positions: make([]atomic.Int64, len(r.startOffsets))}
	positions := map[int]int64{}
	for group := range r.startOffsets {
		if !r.servesGroup(group) {
			continue
		}
		c.groups = append(c.groups, group)
		positions[group] = EarliestOffset
		if startOffsets != nil {
			positions[group] = startOffsets[group]
			c.positions[group].Store(startOffsets[group])
		}
	}
	var markStopped context.CancelFunc
	c.stopped, markStopped = context.WithCancel(context.Background())
	ctx, c.cancel = context.WithCancel(ctx)
	go func() {
		defer markStopped()
		err := r.driver.Read(ctx, positions, func(group int, offset int64, record Record) {
			visit(group, offset, record)
			c.positions[group].Store(offset + 1)
		})
		if ctx.Err() == nil {
			c.err = err
		}
	}()
	return c
}

// stopAt stops the consumer once it has reached endOffsets, or has made no progress for timeout.
func (c *consumer) stopAt(ctx context.Context, endOffsets []int64, timeout time.Duration) error {
	defer c.stop()
	return c.waitUntilAt(ctx, endOffsets, timeout)
}

func (c *consumer) waitUntilAt(ctx context.Context, endOffsets []int64, timeout time.Duration) error {
	defer context.AfterFunc(ctx, c.cancel)()
	var laggingGroup int
	isComplete := waitForProgress(c.stopped, timeout, func() (remaining int64) {
		for _, group := range c.groups {
			if lag := endOffsets[group] - c.positions[group].Load(); lag > 0 {
				remaining += lag
				laggingGroup = group
			}
		}
		return remaining
	})
	if c.stopped.Err() != nil {
		return cmp.Or(c.err, context.Canceled)
	}
	if isComplete {
		return nil
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("no progress for %v: group %d is at offset %d of %d",
		timeout, laggingGroup, c.positions[laggingGroup].Load(), endOffsets[laggingGroup]))
}

func (c *consumer) stop() {
	c.cancel()
	<-c.stopped.Done()
}

func (r *Runner) startTails(ctx context.Context) {
	for index := range r.config.TailCount {
		r.tails = append(r.tails, r.startConsumer(ctx, r.startOffsets, func(group int, offset int64, record Record) {
			identified := r.identifyRecord(group, record)
			if identified.isOwn && identified.isIntact && identified.scheduled > 0 {
				r.recorder.recordDelivery(identified.scheduled, r.GetElapsed())
			}
			if index == 0 && r.verifier != nil {
				r.verifier.recordRead(tailPass, group, offset, identified)
			}
		}))
	}
}

// SetReplayCount starts or stops consumers that read every group from its start to its end, repeatedly
// and as fast as they can.
func (r *Runner) SetReplayCount(ctx context.Context, count int) {
	r.replayMutex.Lock()
	defer r.replayMutex.Unlock()
	for len(r.replayCancels) > max(count, 0) {
		last := len(r.replayCancels) - 1
		r.replayCancels[last]()
		r.replayCancels = r.replayCancels[:last]
	}
	for len(r.replayCancels) < count {
		replayContext, cancel := context.WithCancel(ctx)
		r.replayCancels = append(r.replayCancels, cancel)
		r.replays.Go(func() { r.replay(replayContext) })
	}
}

func (r *Runner) replay(ctx context.Context) {
	for r.WaitUntil(ctx, max(r.GetElapsed(), 0)+100*time.Millisecond) {
		endOffsets, err := r.driver.GetEndOffsets(ctx)
		if err == nil {
			err = r.startConsumer(ctx, nil, r.recorder.recordReplay).stopAt(ctx, endOffsets, r.config.ReadTimeout)
		}
		if err != nil && ctx.Err() == nil {
			r.recorder.replayErrorCount.Add(1)
		}
	}
}

// waitForTails returns the present end offsets once the tailing consumers have reached them.
func (r *Runner) waitForTails(ctx context.Context) ([]int64, error) {
	offsetContext, cancel := context.WithTimeout(ctx, r.config.ReadTimeout)
	defer cancel()
	endOffsets, err := r.driver.GetEndOffsets(offsetContext)
	if err != nil {
		return nil, fmt.Errorf("get end offsets: %w", err)
	}
	for _, tail := range r.tails {
		if err := tail.waitUntilAt(ctx, endOffsets, r.config.ReadTimeout); err != nil {
			return nil, fmt.Errorf("tailing consumer: %w", err)
		}
	}
	return endOffsets, nil
}

// finishReads lets the tailing consumers reach the end, then reads the whole run again for the verifier.
func (r *Runner) finishReads(ctx context.Context) error {
	if len(r.tails) == 0 && r.verifier == nil {
		return nil
	}
	endOffsets, err := r.waitForTails(ctx)
	for _, tail := range r.tails {
		tail.stop()
	}
	if err != nil || r.verifier == nil {
		return err
	}
	startOffsets := r.startOffsets
	if r.config.RetentionBytes > 0 {
		startOffsets = nil
	}
	final := r.startConsumer(ctx, startOffsets, func(group int, offset int64, record Record) {
		r.verifier.recordRead(finalPass, group, offset, r.identifyRecord(group, record))
	})
	if err := final.stopAt(ctx, endOffsets, r.config.ReadTimeout); err != nil {
		return fmt.Errorf("final read: %w", err)
	}
	return nil
}
