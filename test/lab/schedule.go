package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/api"
)

// targetTimeout is how long a step waits for the leader or the follower that it names to exist.
const targetTimeout = time.Minute

// track is the position of a sequence of steps.
type track struct {
	// cursor is the planned end of the previous step, so that the time that actions take does not accumulate.
	cursor   time.Duration
	previous []int
}

func (e *experiment) runSteps(ctx context.Context, steps []*Step, t *track) error {
	for _, step := range steps {
		if err := e.advance(ctx, t, step.After); err != nil {
			return err
		}
		var err error
		switch step.Action {
		case waitAction:
		case repeatAction:
			for round := 0; err == nil && (round < step.Count || step.Count == 0 && t.cursor < e.scenario.Duration); round++ {
				err = e.runSteps(ctx, step.Steps, t)
			}
		case parallelAction:
			err = e.runBranches(ctx, step.Branches, t)
		default:
			if err = e.runAction(ctx, step, t); err != nil {
				err = fmt.Errorf("%s at %.1f s: %w", step.Action, t.cursor.Seconds(), err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) advance(ctx context.Context, t *track, duration time.Duration) error {
	t.cursor += duration
	e.runner.WaitUntil(ctx, t.cursor)
	return context.Cause(ctx)
}

func (e *experiment) runBranches(ctx context.Context, branches [][]*Step, t *track) error {
	tracks := slices.Repeat([]track{*t}, len(branches))
	group, ctx := errgroup.WithContext(ctx)
	for index, steps := range branches {
		group.Go(func() error { return e.runSteps(ctx, steps, &tracks[index]) })
	}
	err := group.Wait()
	for _, branch := range tracks {
		t.cursor = max(t.cursor, branch.cursor)
	}
	return err
}

func (e *experiment) runAction(ctx context.Context, step *Step, t *track) (err error) {
	i := &invocation{Step: step, experiment: e}
	resolve := func(groups []api.Group) (err error) {
		if i.nodes, err = step.target.resolve(e.scenario, groups, t.previous); err != nil {
			return err
		}
		reference := i.nodes
		if step.peers.kind == previousTarget {
			reference = t.previous
		}
		i.peers, err = step.peers.resolve(e.scenario, groups, reference)
		return err
	}
	if step.target.needsGroups() || step.peers.needsGroups() {
		err = e.waitForGroups(ctx, targetTimeout, resolve)
	} else {
		err = resolve(nil)
	}
	if err != nil {
		return err
	}
	if step.Target != "" {
		t.previous = i.nodes
	}
	definition := actions[step.Action]
	if err := i.invoke(ctx, step.Action); err != nil {
		return err
	}
	if definition.isSlow {
		t.cursor = e.runner.GetElapsed()
	}
	if definition.endsWithWindow {
		t.cursor = t.cursor.Truncate(e.scenario.Window) + e.scenario.Window
	}
	if step.For == 0 {
		return nil
	}
	if err := e.advance(ctx, t, step.For); err != nil {
		return err
	}
	return i.invoke(ctx, definition.undo)
}

// invoke runs an action and logs it.
func (i *invocation) invoke(ctx context.Context, name string) error {
	i.detail, i.effectTime = "", i.runner.GetElapsed()
	err := actions[name].run(i, ctx)
	event := Event{
		Seconds: i.effectTime.Seconds(), LengthSeconds: (i.runner.GetElapsed() - i.effectTime).Seconds(),
		Action: name, Nodes: i.nodes, Detail: i.detail, isFault: actions[name].isFault,
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events = append(i.events, event)
	fmt.Fprintln(i.options.Progress, event)
	return err
}
