package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/retry"
)

const (
	// workerCount groups are copied at a time, each with one request in flight and at most one file in memory.
	workerCount = 8
	retryDelay  = 100 * time.Millisecond
	// groupViewTimeout bounds the wait for a node that may be paused. It exceeds a node's own wait for reports.
	groupViewTimeout = 6 * time.Second
)

// Cluster is the connection to the source of a backup, or to the target of a restore.
type Cluster struct {
	Client *api.Client // of any node
	// Connect returns a client for exactly the node with this HTTP address.
	Connect func(address string) (*api.Client, error)
	// IsTransient selects the errors after which a request is repeated, until Timeout has passed without progress.
	IsTransient func(error) bool
	Timeout     time.Duration

	mutex   sync.Mutex
	clients map[ids.Node]*api.Client
	// uploadSlots has workerCount units; see runUpload.
	uploadSlots     *semaphore.Weighted
	uploadSlotsOnce sync.Once
}

// Progress follows a command. It is safe for concurrent use.
type Progress interface {
	StartPhase(description string, totalBytes int64)
	AddBytes(byteCount int64)
}

func (c *Cluster) getNodeClient(ctx context.Context, id ids.Node) (*api.Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clients[id] != nil {
		return c.clients[id], nil
	}
	list, err := c.Client.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	c.clients = map[ids.Node]*api.Client{}
	for _, node := range list.Nodes {
		if c.clients[node.ID], err = c.Connect(node.HTTPAddress); err != nil {
			return nil, err
		}
	}
	if c.clients[id] == nil {
		return nil, newTransientError("node %d is not registered", id)
	}
	return c.clients[id], nil
}

func (c *Cluster) connectLeader(ctx context.Context, id ids.Group) (*api.Client, error) {
	group, err := c.Client.DescribeGroup(ctx, fmt.Sprint(id))
	if err != nil {
		return nil, err
	}
	return c.connectGroupLeader(ctx, &group.Group)
}

func (c *Cluster) connectGroupLeader(ctx context.Context, group *api.Group) (*api.Client, error) {
	leader := group.Leader
	if leader == ids.NoNode {
		c.visitGroupViews(ctx, group.ID, group.Voters, func(_ ids.Node, view *api.GroupDetail) bool {
			leader = view.Leader
			return leader == ids.NoNode
		})
	}
	if leader == ids.NoNode {
		return nil, newTransientError("the group has no leader")
	}
	return c.getNodeClient(ctx, leader)
}

// visitGroupViews asks nodes themselves for a group, because the node behind Client may lack a link to some of them.
// It visits the answers as they arrive, until visit returns false.
func (c *Cluster) visitGroupViews(ctx context.Context, id ids.Group, nodes []ids.Node, visit func(ids.Node, *api.GroupDetail) bool) {
	ctx, cancel := context.WithTimeout(ctx, groupViewTimeout)
	defer cancel()
	type answer struct {
		node ids.Node
		view *api.GroupDetail // nil after an error
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			result := answer{node: node}
			if client, err := c.getNodeClient(ctx, node); err == nil {
				if view, err := client.DescribeGroup(ctx, fmt.Sprint(id)); err == nil {
					result.view = view
				}
			}
			answers <- result
		}()
	}
	for range nodes {
		if result := <-answers; result.view != nil && !visit(result.node, result.view) {
			return
		}
	}
}

// describeReplicas is DescribeGroup with the reports of the members that only this machine reaches.
func (c *Cluster) describeReplicas(ctx context.Context, id ids.Group) (*api.GroupDetail, error) {
	group, err := c.Client.DescribeGroup(ctx, fmt.Sprint(id))
	if err != nil {
		return nil, err
	}
	unreported := map[ids.Node]*api.Replica{}
	for index, replica := range group.Replicas {
		if replica.Report == nil {
			unreported[replica.Node] = &group.Replicas[index]
		}
	}
	c.visitGroupViews(ctx, id, slices.Collect(maps.Keys(unreported)), func(node ids.Node, view *api.GroupDetail) bool {
		for _, replica := range view.Replicas {
			if replica.Node == node {
				unreported[node].Report = replica.Report
			}
		}
		return true
	})
	return group, nil
}

func newTransientError(format string, arguments ...any) error {
	return &api.Error{Code: api.CodeUnavailable, Message: fmt.Sprintf(format, arguments...)}
}

func isNotFound(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && refusal.Code == string(controller.CodeNotFound)
}

// retryWithProgress repeats attempt after a transient error. The timeout starts at the first failure, and again
// whenever an attempt has raised *position.
func (c *Cluster) retryWithProgress(ctx context.Context, position *int64, attempt func() error) error {
	var deadline time.Time
	for maxPosition := int64(-1); ; {
		err := attempt()
		if *position > maxPosition {
			maxPosition, deadline = *position, time.Now().Add(c.Timeout)
		}
		if err == nil || !c.IsTransient(err) || time.Now().After(deadline) {
			return err
		}
		if !retry.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
}

// runUpload repeats a refused upload once, while no other runs. On a slow link, the others hold a node's memory for
// longer than Timeout. A timeout or a dial error is not repeated here, because the workers would wait for a paused or
// unreachable node one by one.
func (c *Cluster) runUpload(ctx context.Context, upload func() error) error {
	c.uploadSlotsOnce.Do(func() { c.uploadSlots = semaphore.NewWeighted(workerCount) })
	runAttempt := func(slotCount int64) error {
		if err := c.uploadSlots.Acquire(ctx, slotCount); err != nil {
			return err
		}
		defer c.uploadSlots.Release(slotCount)
		return upload()
	}
	err := runAttempt(1)
	if err != nil && c.IsTransient(err) && !isTimeout(err) && !isDialError(err) && runAttempt(workerCount) == nil {
		return nil
	}
	return err // the first attempt may have taken effect, and caused the second error
}

// isDialError inspects the cause, because the command line's transport removes the *net.OpError.
func isDialError(err error) bool {
	syscallErr, isSyscallError := errors.AsType[*os.SyscallError](err)
	return isSyscallError && syscallErr.Syscall == "connect" || errors.As(err, new(*net.DNSError))
}

func isTimeout(err error) bool {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return refusal.Code == api.CodeOutcomeUnknown
	}
	for ; err != nil; err = errors.Unwrap(err) {
		if os.IsTimeout(err) {
			return true
		}
	}
	return false
}

func retryRequest[T any](ctx context.Context, c *Cluster, request func() (T, error)) (result T, err error) {
	err = c.retryWithProgress(ctx, new(int64), func() error {
		result, err = request()
		return err
	})
	return result, err
}

func (c *Cluster) listGroups(ctx context.Context) ([]api.Group, error) {
	list, err := retryRequest(ctx, c, func() (*api.Groups, error) { return c.Client.ListGroups(ctx, "") })
	if err != nil {
		return nil, err
	}
	return list.Groups, nil
}

// runWorkers processes items until the first error.
func runWorkers[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	return runWorkersWithLimit(ctx, workerCount, items, process)
}

func runWorkersWithLimit[T any](parent context.Context, limit int, items []T, process func(context.Context, T) error) error {
	workers, ctx := errgroup.WithContext(parent)
	workers.SetLimit(limit)
	for _, item := range items {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return process(ctx, item)
		})
	}
	return workers.Wait()
}
