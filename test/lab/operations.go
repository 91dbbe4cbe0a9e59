package lab

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/api"
	"pacelog/internal/cli"
	"pacelog/internal/retry"
)

const operationPollInterval = 250 * time.Millisecond

// waitForCluster polls check until it returns nil, or until the step's timeout.
func (i *invocation) waitForCluster(ctx context.Context, check func(context.Context, *api.Client) error) error {
	timeout := cmp.Or(i.Timeout, defaultWaitTimeout)
	for deadline := time.Now().Add(timeout); ; {
		err := i.callAdmin(ctx, adminTimeout, check)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !retry.Sleep(ctx, operationPollInterval) {
			return cmp.Or(context.Cause(ctx), fmt.Errorf("timed out after %v: %w", timeout, err))
		}
	}
}

// decommission retires the targets, and then stops those that run.
func (i *invocation) decommission(ctx context.Context) error {
	return i.forEachNode(func(m *member) error {
		err := i.waitForCluster(ctx, func(ctx context.Context, client *api.Client) error {
			progress, err := client.StartDecommission(ctx, m.ID)
			if err == nil && !progress.IsDone {
				err = fmt.Errorf("node %d has %d replicas; stall reasons %q", m.ID, progress.RemainingReplicas, progress.StallReasons)
			}
			return err
		})
		if err != nil {
			return err
		}
		if m.isMember.Store(false); !m.shouldRun.Load() {
			return nil
		}
		return m.stop(true)
	})
}

func (i *invocation) setReplicas(ctx context.Context) error {
	i.detail = strconv.Itoa(i.Count)
	return i.callAdmin(ctx, setupTimeout, func(ctx context.Context, client *api.Client) error {
		_, err := client.AlterTopic(ctx, api.AlterTopicRequest{Name: topicName, ReplicaCount: i.Count})
		return err
	})
}

// waitForMoves waits until every running node has joined, and no replica moves or is about to.
func (i *invocation) waitForMoves(ctx context.Context) error {
	return i.waitForCluster(ctx, func(ctx context.Context, client *api.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, m := range i.members {
			if m.isResponsive() && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.ID == m.ID && node.IsReady }) {
				return fmt.Errorf("node %d is not ready", m.ID)
			}
		}
		if status.MovingGroupCount+status.LeaderlessGroupCount > 0 {
			return fmt.Errorf("%d groups are moving and %d have no leader", status.MovingGroupCount, status.LeaderlessGroupCount)
		}
		return nil
	})
}

// runRollingRestart runs `pacelog cluster rolling-restart`. Its --exec writes the node's ID to a named pipe, and
// the lab, which owns the processes, restarts that node.
func (i *invocation) runRollingRestart(ctx context.Context) error {
	directory, err := os.MkdirTemp(i.options.DataDirectory, "pacelog-lab-restart-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	pipePath := filepath.Join(directory, "requests")
	if err := syscall.Mkfifo(pipePath, 0o600); err != nil {
		return err
	}
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for requests := bufio.NewScanner(pipe); requests.Scan(); {
			id, err := strconv.Atoi(requests.Text())
			if err != nil {
				return err
			}
			m := i.getMember(id)
			tasks.Go(func() error {
				err := m.stop(true)
				retry.Sleep(ctx, i.Downtime)
				return errors.Join(err, m.start())
			})
		}
		return nil
	})
	tasks.Go(func() error {
		defer pipe.Close()
		command := cli.NewRootCommand()
		command.SetArgs([]string{
			"cluster", "rolling-restart", "--force", "--server", i.getRunningMember().HTTPAddress, "--state-file", filepath.Join(directory, "state"),
			"--step-timeout", cmp.Or(i.Timeout, defaultWaitTimeout).String(), "--exec", fmt.Sprintf(`echo "$PACELOG_NODE_ID" > %q`, pipePath),
		})
		output := progressWriter{i.experiment}
		command.SetOut(output)
		command.SetErr(output)
		return command.ExecuteContext(ctx)
	})
	return tasks.Wait()
}

// progressWriter serializes a command's output with the experiment's own progress lines.
type progressWriter struct{ *experiment }

func (w progressWriter) Write(text []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.options.Progress.Write(text)
}

// getRunningMember returns the first node that runs, or the first of all if none does.
func (e *experiment) getRunningMember() *member {
	return e.members[max(slices.IndexFunc(e.members, (*member).isResponsive), 0)]
}
