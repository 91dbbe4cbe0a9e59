package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
)

const (
	adminTimeout      = 3 * time.Second
	readyPollInterval = 50 * time.Millisecond
)

// callAdmin tries an idempotent call on the running nodes in turn, those that no fault has touched first.
func (e *experiment) callAdmin(ctx context.Context, timeout time.Duration, call func(context.Context, *api.Client) error) error {
	var untouched, touched []*member
	e.mutex.Lock()
	for _, m := range e.members {
		if slices.ContainsFunc(e.events, func(event Event) bool { return slices.Contains(event.Nodes, int(m.ID)) }) {
			touched = append(touched, m)
		} else {
			untouched = append(untouched, m)
		}
	}
	e.mutex.Unlock()
	err := errors.New("no node is running")
	for _, m := range append(untouched, touched...) {
		if !m.isResponsive() {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		err = call(callContext, m.client)
		cancel()
		if err == nil {
			break
		}
	}
	return err
}

// listGroups returns the topic's groups by partition.
func (e *experiment) listGroups(ctx context.Context) (groups []api.Group, err error) {
	err = e.callAdmin(ctx, adminTimeout, func(ctx context.Context, client *api.Client) error {
		list, err := client.ListGroups(ctx, topicName)
		if err != nil {
			return err
		}
		if groups = list.Groups; len(groups) != e.scenario.GroupCount {
			return fmt.Errorf("the topic has %d groups, expected %d", len(groups), e.scenario.GroupCount)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list groups: %w", err)
	}
	slices.SortFunc(groups, func(a, b api.Group) int { return int(a.Partition - b.Partition) })
	return groups, nil
}

// waitForGroups returns once check accepts the groups.
func (e *experiment) waitForGroups(ctx context.Context, timeout time.Duration, check func([]api.Group) error) error {
	for deadline := time.Now().Add(timeout); ; {
		groups, err := e.listGroups(ctx)
		if err == nil {
			err = check(groups)
		}
		if err == nil || time.Now().After(deadline) || !retry.Sleep(ctx, readyPollInterval) {
			return err
		}
	}
}

func checkHealthy(groups []api.Group) error {
	if index := slices.IndexFunc(groups, func(group api.Group) bool { return group.Health != api.GroupHealthy }); index >= 0 {
		return fmt.Errorf("group %s is %s", groups[index].Name, groups[index].Health)
	}
	return nil
}

func (e *experiment) alterSettings(ctx context.Context, settings map[string]string) error {
	return e.callAdmin(ctx, setupTimeout, func(ctx context.Context, client *api.Client) error {
		_, err := client.AlterSettings(ctx, api.AlterSettingsRequest{Set: settings})
		return err
	})
}

func (m *member) getReport(ctx context.Context, includeReplicas bool) (*node.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return m.client.GetNodeReport(ctx, m.ID, includeReplicas)
}

func countsForQuorum(report *node.Report) bool {
	return report.ReplicaCount > 0 && report.QuorumCount == report.ReplicaCount
}

func isInStep(report *node.Report) bool {
	return report.IsReady && countsForQuorum(report) && report.CatchUp.GroupCount == 0
}

// checkExit returns an error if the node's process has ended although the lab did not stop it.
func (m *member) checkExit() error {
	// The second look at shouldRun and the process ID rules out a stop or a restart in between.
	if processID := m.GetProcessID(); m.shouldRun.Load() && !m.IsRunning() && m.shouldRun.Load() && m.GetProcessID() == processID {
		return fmt.Errorf("node %d exited by itself; the end of its log: %s", m.ID, m.GetLogTail(1))
	}
	return nil
}

// waitUntilReady waits until every running node has been seen in step.
func (e *experiment) waitUntilReady(ctx context.Context, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for _, m := range e.members {
		for m.isResponsive() {
			if err := m.checkExit(); err != nil {
				return err
			}
			report, err := m.getReport(ctx, false)
			if err == nil {
				e.observeReport(m, report)
				if isInStep(report) {
					break
				}
				err = describeLag(m.ID, report)
			}
			if time.Now().After(deadline) || !retry.Sleep(ctx, readyPollInterval) {
				return fmt.Errorf("not in step after %v: %w", time.Since(deadline.Add(-timeout)).Round(time.Second), err)
			}
		}
	}
	return nil
}

func describeLag(id ids.Node, report *node.Report) error {
	return fmt.Errorf("node %d has %d replicas: %d count for quorum, %d are in step, %d are backfilling; ready %t; problems %q",
		id, report.ReplicaCount, report.QuorumCount, report.InStepCount, report.CatchUp.GroupCount, report.IsReady, report.Problems)
}
