package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"pacelog/internal/api"
	"pacelog/internal/retry"
	"pacelog/test/lab/throttle"
)

const (
	preloadWorkload = "preload"
	// preloadBatchRecords keeps a batch well within one 64 KiB block, so that blocks, indexes and the
	// compression ratio stay close to those of one-record batches.
	preloadBatchRecords = 16
	defaultWaitTimeout  = 10 * time.Minute
)

// invocation is a step with its machines resolved.
type invocation struct {
	*Step
	*experiment
	nodes, peers []int
	detail       string        // for the event log
	effectTime   time.Duration // when the action took effect, after any preparation
}

type operation func(*invocation, context.Context) error

type action struct {
	required, optional []string
	run                operation
	undo               string // the action that ends it, with the step's target and peers
	isFault            bool
	// isSlow marks an action of unknown length, whose end is the base of the next step's time. With
	// endsWithWindow the base is the end of that window, so that no window mixes two phases.
	isSlow, endsWithWindow bool
}

var (
	withTarget = []string{"target"}
	withFor    = []string{"for"}
)

var actions = map[string]action{
	waitAction:     {},
	repeatAction:   {required: []string{"steps"}, optional: []string{"count"}},
	parallelAction: {required: []string{"branches"}},

	"kill":      {required: withTarget, optional: withFor, run: (*invocation).kill, undo: "start", isFault: true},
	"terminate": {required: withTarget, optional: withFor, run: (*invocation).terminate, undo: "start", isFault: true},
	"wipe":      {required: withTarget, optional: withFor, run: (*invocation).wipe, undo: "start", isFault: true},
	"start":     {required: withTarget, run: (*invocation).start},
	"pause":     {required: withTarget, optional: withFor, run: (*invocation).pause, undo: "resume", isFault: true},
	"resume":    {required: withTarget, run: (*invocation).resume},
	"limit": {
		required: withTarget, optional: []string{"for", "disk_rate", "fsync", "disk_request", "network_rate", "delay", "jitter", "cores"},
		run: (*invocation).limit, undo: "unlimit", isFault: true,
	},
	"unlimit":     {required: withTarget, run: (*invocation).unlimit},
	"fail_disk":   {required: []string{"target", "fault"}, optional: withFor, run: (*invocation).failDisk, undo: "repair_disk", isFault: true},
	"repair_disk": {required: withTarget, run: (*invocation).repairDisk},
	"partition":   {required: withTarget, optional: []string{"for", "peers", "direction"}, run: (*invocation).partition, undo: "heal", isFault: true},
	"heal":        {required: withTarget, optional: []string{"peers"}, run: (*invocation).heal},
	"damage_wal":  {required: withTarget, optional: withFor, run: (*invocation).damageWAL, undo: "start", isFault: true},

	"set_rate":     {required: []string{"rate"}, optional: []string{"workload"}, run: (*invocation).setRate},
	"replay":       {optional: []string{"count"}, run: (*invocation).replay},
	"compact":      {optional: []string{"bytes"}, run: (*invocation).compact},
	"configure":    {required: []string{"settings"}, run: (*invocation).configure},
	"preload":      {required: []string{"bytes"}, run: (*invocation).preload, isSlow: true, endsWithWindow: true},
	"wait_backlog": {required: []string{"share"}, optional: []string{"timeout"}, run: (*invocation).waitForBacklog, isSlow: true},
	"wait_in_step": {optional: []string{"timeout"}, run: (*invocation).waitInStep, isSlow: true, endsWithWindow: true},

	"decommission":    {required: withTarget, optional: []string{"timeout"}, run: (*invocation).decommission, isFault: true, isSlow: true},
	"set_replicas":    {required: []string{"count"}, run: (*invocation).setReplicas},
	"wait_moves":      {optional: []string{"timeout"}, run: (*invocation).waitForMoves, isSlow: true, endsWithWindow: true},
	"rolling_restart": {optional: []string{"downtime", "timeout"}, run: (*invocation).runRollingRestart, isSlow: true},
}

// forEachNode applies an operation to the targets at the same time.
func (i *invocation) forEachNode(apply func(*member) error) error {
	errs := make([]error, len(i.nodes))
	var operations sync.WaitGroup
	for index, id := range i.nodes {
		operations.Go(func() { errs[index] = apply(i.getMember(id)) })
	}
	operations.Wait()
	return errors.Join(errs...)
}

func (i *invocation) stop(ctx context.Context, isGraceful bool) error {
	i.recordDeparture(ctx, i.nodes)
	i.effectTime = i.runner.GetElapsed()
	return i.forEachNode(func(m *member) error { return m.stop(isGraceful) })
}

func (i *invocation) kill(ctx context.Context) error      { return i.stop(ctx, false) }
func (i *invocation) terminate(ctx context.Context) error { return i.stop(ctx, true) }

func (i *invocation) wipe(ctx context.Context) error {
	if err := i.kill(ctx); err != nil {
		return err
	}
	i.recordWipe(i.nodes)
	return i.forEachNode((*member).WipeData)
}

func (i *invocation) start(ctx context.Context) error {
	i.effectTime = i.beginRecovery(ctx, i.nodes)
	return i.forEachNode((*member).start)
}

func (i *invocation) pause(context.Context) error {
	return i.forEachNode(func(m *member) error { return m.SetPaused(true) })
}

func (i *invocation) resume(context.Context) error {
	return i.forEachNode(func(m *member) error { return m.SetPaused(false) })
}

func (i *invocation) limit(context.Context) error {
	limits := i.apply(i.limits)
	if i.detail = formatLimits(limits); i.Cores > 0 {
		i.detail += fmt.Sprintf(", %g cores", i.Cores)
	}
	return i.forEachNode(func(m *member) error {
		m.setCPULimit(i.Cores)
		return i.setLimits(int(m.ID), limits)
	})
}

func (i *invocation) unlimit(context.Context) error {
	return i.forEachNode(func(m *member) error {
		m.setCPULimit(0)
		return i.setLimits(int(m.ID), i.limits)
	})
}

func (i *invocation) setDiskFault(fault throttle.DiskFault) error {
	for _, id := range i.nodes {
		i.hardware.setDiskFault(id, fault)
	}
	return nil
}

func (i *invocation) failDisk(context.Context) error {
	i.detail = i.Fault
	return i.setDiskFault(diskFaults[i.Fault])
}

func (i *invocation) repairDisk(context.Context) error { return i.setDiskFault(throttle.DiskHealthy) }

func (i *invocation) setBlocked(direction string, isBlocked bool) error {
	var errs []error
	for _, side := range []struct {
		from, to []int
		skipped  string
	}{{i.nodes, i.peers, "incoming"}, {i.peers, i.nodes, "outgoing"}} {
		for _, from := range side.from {
			if direction != side.skipped {
				to := slices.DeleteFunc(slices.Clone(side.to), func(machine int) bool { return machine == from })
				errs = append(errs, i.hardware.setBlocked(from, to, isBlocked))
			}
		}
	}
	return errors.Join(errs...)
}

func (i *invocation) partition(context.Context) error {
	i.detail = fmt.Sprintf("%s, peers %s", cmp.Or(i.Direction, "both"), cmp.Or(i.Peers, string(othersTarget)))
	return i.setBlocked(i.Direction, true)
}

func (i *invocation) heal(context.Context) error { return i.setBlocked("both", false) }

func (i *invocation) setRate(context.Context) error {
	rate := *i.Rate * i.scenario.LoadScale
	i.detail = fmt.Sprintf("%s %g/s", i.Workload, rate)
	_, err := i.runner.SetRate(i.Workload, rate)
	return err
}

func (i *invocation) replay(context.Context) error {
	i.detail = fmt.Sprintf("%d consumers", i.Count)
	i.runner.SetReplayCount(i.lifetime, i.Count)
	return nil
}

func (i *invocation) compact(ctx context.Context) error {
	return i.callAdmin(ctx, time.Minute, func(ctx context.Context, client *api.Client) error {
		_, err := client.CompactTopic(ctx, topicName, api.CompactRequest{RetainBytes: (*int64)(i.Bytes)})
		return err
	})
}

func (i *invocation) configure(ctx context.Context) error {
	i.detail = fmt.Sprint(i.Settings)
	return i.alterSettings(ctx, i.Settings)
}

func (i *invocation) waitInStep(ctx context.Context) error {
	return i.waitUntilReady(ctx, cmp.Or(i.Timeout, defaultWaitTimeout))
}

// waitForBacklog waits until the returning nodes have received a share of their backlog, or are in step.
func (i *invocation) waitForBacklog(ctx context.Context) error {
	i.detail = fmt.Sprintf("%g%% done", 100*i.Share)
	timeout := cmp.Or(i.Timeout, defaultWaitTimeout)
	for deadline := time.Now().Add(timeout); i.getBacklogShare() < i.Share; {
		if time.Now().After(deadline) || !retry.Sleep(ctx, recoveryPollInterval) {
			return cmp.Or(context.Cause(ctx), fmt.Errorf("%.0f%% of the backlog was done after %v", 100*i.getBacklogShare(), timeout))
		}
	}
	return nil
}

// preload suspends the live load and the limits while it writes, and leaves its cost out of the report.
func (i *invocation) preload(ctx context.Context) (err error) {
	i.detail = humanize.Bytes(uint64(*i.Bytes))
	rates := make([]float64, len(i.scenario.Workloads))
	swapRates := func() (errs []error) {
		for index, workload := range i.scenario.Workloads {
			rate, err := i.runner.SetRate(workload.Name, rates[index])
			rates[index], errs = rate, append(errs, err)
		}
		return errs
	}
	errs := swapRates()
	retry.Sleep(ctx, 100*time.Millisecond) // for the live appends in flight
	before := i.getCost()
	errs = append(errs, i.setLimitsLifted(true), i.writePreload(ctx, int64(*i.Bytes)))
	i.waitUntilDisksAreIdle(ctx)
	i.excludeCost(before)
	i.mutex.Lock()
	i.preloadedBytes += int64(*i.Bytes)
	i.mutex.Unlock()
	return errors.Join(slices.Concat(errs, []error{i.setLimitsLifted(false)}, swapRates())...)
}

// writePreload lets the tailing consumers catch up before retention can remove what they have not read.
func (e *experiment) writePreload(ctx context.Context, totalBytes int64) (err error) {
	roundBytes := totalBytes
	if retentionBytes := e.scenario.getRetentionBytes(); retentionBytes > 0 {
		roundBytes = max(1, int64(float64(retentionBytes)/2/slices.Max(e.scenario.Workloads[0].GetGroupShares(e.scenario.GroupCount))))
	}
	for ; totalBytes > 0 && err == nil; totalBytes -= roundBytes {
		err = e.runner.Preload(ctx, preloadWorkload, min(roundBytes, totalBytes))
	}
	return err
}

// waitUntilDisksAreIdle lets the flushes and compactions that a preload caused end at the host's speed.
func (e *experiment) waitUntilDisksAreIdle(ctx context.Context) {
	const interval, idleBytes, timeout = 500 * time.Millisecond, 1 << 20, 20 * time.Second
	previous := e.getCost()
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && retry.Sleep(ctx, interval); {
		current := e.getCost()
		if current.WrittenBytes-previous.WrittenBytes < idleBytes*int64(len(e.members)) {
			return
		}
		previous = current
	}
}
