package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
	"pacelog/internal/storage/vfs"
)

// maxMoveDelay covers moves that copy little, such as the promotion of metadata voters after nodes have joined.
const maxMoveDelay = 15 * time.Second

// restartState is the progress of a rolling restart. It is saved before each change to the cluster that
// must be undone or must not be repeated.
type restartState struct {
	Cluster          ids.Cluster  `json:"cluster,string"`
	Command          string       `json:"command"`
	Owner            string       `json:"owner"` // this run's value of controller.RestartOwnerSetting
	WasInMaintenance bool         `json:"was_in_maintenance"`
	AlreadyDrained   []ids.Node   `json:"already_drained"` // stay drained afterwards
	Steps            [][]ids.Node `json:"steps"`           // the nodes that restart together
	DoneStepCount    int          `json:"done_step_count"`
	// ExecutedAt has the start time of Command for each node on which it succeeded.
	ExecutedAt map[ids.Node]time.Time `json:"executed_at"`
}

type rollingRestart struct {
	*session
	shellCommand      string
	statePath         string
	stepTimeout       time.Duration
	isResume, isAbort bool
	nodes             map[ids.Node]api.Node
	state             restartState
}

func newRollingRestartCommand() *cobra.Command {
	r := &rollingRestart{}
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "rolling-restart",
		Short: "Patch and restart every node, rack by rack",
		Long: `Patch and restart every node, rack by rack, without failing an append. For each rack, this drains
its nodes, checks that they are safe to stop, runs --exec for each of them in parallel, and waits
until they have restarted and are in step. A rack that holds a partition's majority goes node by node.
Rebalancing is suspended meanwhile, and a second rolling restart is refused.

--exec is run by sh on this machine with PACELOG_NODE_ID, PACELOG_NODE_HOST and PACELOG_RACK set.
After a failure or Ctrl-C, continue with --resume or undo the drain and the suspension with --abort.`,
		Example: `  pacelog cluster rolling-restart --exec 'ssh "$PACELOG_NODE_HOST" sudo systemctl restart pacelog'
  pacelog cluster rolling-restart --resume`,
	}, func(s *session, _ []string) error {
		r.session = s
		return r.run()
	}))
	flags := command.Flags()
	flags.StringVar(&r.shellCommand, "exec", "", "shell `command` that restarts one node")
	flags.BoolVar(&r.isResume, "resume", false, "continue an unfinished rolling restart, with a new --exec if given")
	flags.BoolVar(&r.isAbort, "abort", false, "give up an unfinished rolling restart")
	flags.DurationVar(&r.stepTimeout, "step-timeout", 30*time.Minute, "how long to wait for a rack to drain, or to get in step")
	flags.StringVar(&r.statePath, "state-file", "", "`file` that records the progress (default: in the user's cache directory)")
	command.MarkFlagsMutuallyExclusive("resume", "abort")
	return command
}

func (r *rollingRestart) run() error {
	if r.shellCommand == "" && !r.isResume && !r.isAbort {
		return errors.New("--exec is required: the shell command that restarts the node $PACELOG_NODE_ID")
	}
	status, err := r.getInitialStatus()
	if err != nil {
		return err
	}
	// The node behind --server restarts too.
	r.nodes = map[ids.Node]api.Node{}
	var addresses []string
	for _, node := range status.Nodes {
		r.nodes[node.ID] = node
		addresses = append(addresses, node.HTTPAddress)
	}
	if r.client, err = r.connection.newAdminClient(addresses...); err != nil {
		return err
	}
	if r.statePath == "" {
		directory, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("set --state-file: %w", err)
		}
		r.statePath = filepath.Join(directory, "pacelog", fmt.Sprintf("rolling-restart-%016x.json", status.Cluster))
	}
	unlock, err := r.lockStateFile()
	if err != nil {
		return err
	}
	defer unlock()
	if err := r.prepareState(status); err != nil {
		return err
	}
	r.state.Owner = cmp.Or(r.state.Owner, newRestartOwner())
	if r.isAbort {
		if err := r.restoreCluster(); err != nil {
			return err
		}
		return r.printMessage(r.state, "Aborted the rolling restart after %d of %s.", r.state.DoneStepCount, formatCount(len(r.state.Steps), "step"))
	}
	start := time.Now()
	if err := r.saveState(); err != nil {
		return err
	}
	switch err = r.lockCluster(); {
	case err == nil:
		err = r.runSteps()
	case hasErrorCode(err, controller.CodeConflict) && !r.isResume:
		return errors.Join(fmt.Errorf("nothing was restarted: %w", err), vfs.RemoveFile(r.statePath))
	}
	if err != nil {
		return fmt.Errorf("%s\nThe rolling restart stopped after %d of %s, and rebalancing stays suspended. Run it with --resume or --abort",
			describeError(err), r.state.DoneStepCount, formatCount(len(r.state.Steps), "step"))
	}
	return r.printMessage(r.state, "Restarted %s; this run took %s.", formatCount(len(r.state.ExecutedAt), "node"), formatSeconds(time.Since(start).Seconds()))
}

// getInitialStatus lets the moves of replicas and a brief overload end for maxMoveDelay before a new run. While a move
// changes the membership, no node of its group is safe to stop and the new voters are not ready.
func (r *rollingRestart) getInitialStatus() (*api.Status, error) {
	isTransient := func(problem api.Problem) bool {
		return problem.Kind == api.ProblemNodeNotReady || problem.Kind == api.ProblemNodeOverloaded
	}
	for deadline := time.Now().Add(maxMoveDelay); ; {
		status, err := r.client.GetStatus(r.ctx)
		if err != nil || r.isResume || r.isAbort || time.Now().After(deadline) ||
			status.MovingGroupCount == 0 && !slices.ContainsFunc(status.Problems, isTransient) {
			return status, err
		}
		if !retry.Sleep(r.ctx, pollInterval) {
			return nil, r.ctx.Err()
		}
	}
}

// prepareState loads the unfinished rolling restart, or plans a new one.
func (r *rollingRestart) prepareState(status *api.Status) error {
	content, err := os.ReadFile(r.statePath)
	isContinued := r.isResume || r.isAbort
	switch {
	case errors.Is(err, fs.ErrNotExist) && isContinued:
		return fmt.Errorf("no rolling restart is unfinished: %s does not exist", r.statePath)
	case errors.Is(err, fs.ErrNotExist):
		return r.planSteps(status)
	case err != nil:
		return err
	case json.Unmarshal(content, &r.state) != nil || r.state.Cluster != status.Cluster || r.state.ExecutedAt == nil:
		return fmt.Errorf("%s is not the state of a rolling restart of cluster %016x", r.statePath, status.Cluster)
	case !isContinued:
		return fmt.Errorf("a rolling restart is unfinished (%s); give --resume or --abort", r.statePath)
	}
	if r.shellCommand != "" {
		r.state.Command = r.shellCommand
	}
	// A command that succeeded without restarting its node runs again.
	for _, id := range r.getCurrentStep() {
		if node := r.nodes[id]; node.IsAlive && !r.hasRestarted(node) {
			delete(r.state.ExecutedAt, id)
		}
	}
	return nil
}

func (r *rollingRestart) planSteps(status *api.Status) error {
	// One client that repeats a wrong sequence must not prevent maintenance.
	if index := slices.IndexFunc(status.Problems, func(p api.Problem) bool { return p.Cause != node.CauseSequenceGap }); index >= 0 {
		return fmt.Errorf("the cluster is unhealthy, so nothing was restarted: %s", status.Problems[index].Message)
	}
	r.state = restartState{Cluster: status.Cluster, Command: r.shellCommand, ExecutedAt: map[ids.Node]time.Time{}}
	if err := r.readMaintenance(); err != nil {
		return err
	}
	racks := map[string][]ids.Node{}
	for _, node := range status.Nodes {
		racks[node.Rack] = append(racks[node.Rack], node.ID)
		if node.State == controller.NodeDecommissioning {
			return fmt.Errorf("node %d is being decommissioned, so nothing was restarted; wait for that, or cancel it", node.ID)
		}
		if node.State == controller.NodeDrained {
			r.state.AlreadyDrained = append(r.state.AlreadyDrained, node.ID)
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		if err := r.planNodes(racks[rack]); err != nil {
			return err
		}
	}
	err := r.confirm("This restarts %s in %s, running for each node: %s", formatCount(len(status.Nodes), "node"), formatCount(len(r.state.Steps), "step"), r.shellCommand)
	if err != nil {
		return err
	}
	if err := r.refreshNodes(); err != nil {
		return err
	}
	r.recordExistingDrains()
	return r.readMaintenance() // another run may have begun meanwhile
}

// recordExistingDrains updates AlreadyDrained for the first unfinished step, which must not have drained its nodes yet.
func (r *rollingRestart) recordExistingDrains() {
	if r.state.DoneStepCount >= len(r.state.Steps) {
		return
	}
	step := r.state.Steps[r.state.DoneStepCount]
	r.state.AlreadyDrained = slices.DeleteFunc(r.state.AlreadyDrained, func(id ids.Node) bool { return slices.Contains(step, id) })
	for _, id := range step {
		if node := r.nodes[id]; node.State == controller.NodeDrained || isLeavingCluster(node) && node.WasDrained {
			r.state.AlreadyDrained = append(r.state.AlreadyDrained, id)
		}
	}
}

// planNodes adds one step for nodes, or one per node if they cannot stop together.
func (r *rollingRestart) planNodes(nodes []ids.Node) error {
	answer, err := r.client.CheckSafeToStop(r.ctx, api.NodeSelection{Nodes: nodes})
	switch {
	case err != nil:
		return err
	case answer.IsSafe:
		r.state.Steps = append(r.state.Steps, nodes)
		return nil
	case len(nodes) == 1:
		return fmt.Errorf("node %d is not safe to stop, so nothing was restarted: %s", nodes[0], strings.Join(answer.Reasons, "; "))
	}
	for node := range slices.Chunk(nodes, 1) {
		if err := r.planNodes(node); err != nil {
			return err
		}
	}
	return nil
}

func (r *rollingRestart) saveState() error {
	content, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	if err := vfs.MakeDirectories(filepath.Dir(r.statePath)); err != nil {
		return err
	}
	return vfs.ReplaceFile(r.statePath, content, 0o600)
}

// repeatRequest sends an idempotent request until it succeeds.
func (r *rollingRestart) repeatRequest(request func() (any, error)) error {
	_, err := retryTransient(r.ctx, r.stepTimeout, request)
	return err
}

func (r *rollingRestart) runSteps() error {
	for r.state.DoneStepCount < len(r.state.Steps) {
		if err := r.refreshNodes(); err != nil {
			return err
		}
		if err := r.runStep(r.getCurrentStep()); err != nil {
			return err
		}
		for _, id := range r.state.Steps[r.state.DoneStepCount] {
			if _, isExecuted := r.state.ExecutedAt[id]; !isExecuted {
				r.command.PrintErrf("node %d was not restarted, because it is leaving the cluster\n", id)
			}
		}
		if err := r.refreshNodes(); err != nil {
			return err
		}
		r.state.DoneStepCount++
		r.recordExistingDrains()
		if err := r.saveState(); err != nil {
			return err
		}
	}
	return r.restoreCluster()
}

// getCurrentStep returns the nodes of the first unfinished step, without those that are leaving the cluster.
func (r *rollingRestart) getCurrentStep() []ids.Node {
	if r.state.DoneStepCount >= len(r.state.Steps) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.state.Steps[r.state.DoneStepCount]), func(id ids.Node) bool {
		node, isMember := r.nodes[id]
		return !isMember || isLeavingCluster(node)
	})
}

func isLeavingCluster(node api.Node) bool {
	return node.State == controller.NodeDecommissioning || node.State == controller.NodeDecommissioned
}

func (r *rollingRestart) refreshNodes() error {
	list, err := retryTransient(r.ctx, r.stepTimeout, func() (*api.Nodes, error) { return r.client.ListNodes(r.ctx) })
	if err != nil {
		return err
	}
	for _, node := range list.Nodes {
		r.nodes[node.ID] = node
	}
	return nil
}

// getStopObstacle counts the nodes that someone else has drained during this run as stopped, since that is why
// nodes are drained.
func (r *rollingRestart) getStopObstacle(nodes []ids.Node) (string, error) {
	if err := r.refreshNodes(); err != nil {
		return "", err
	}
	stopped := slices.DeleteFunc(slices.Sorted(maps.Keys(r.nodes)), func(id ids.Node) bool {
		isNewlyDrained := r.nodes[id].State == controller.NodeDrained && !slices.Contains(r.state.AlreadyDrained, id)
		return !isNewlyDrained && !slices.Contains(nodes, id)
	})
	answer, err := r.client.CheckSafeToStop(r.ctx, api.NodeSelection{Nodes: stopped})
	if err != nil || answer.IsSafe {
		return "", err
	}
	return fmt.Sprintf("not safe to stop the drained %s: %s", formatNodes(stopped), strings.Join(answer.Reasons, "; ")), nil
}

func (r *rollingRestart) runStep(nodes []ids.Node) error {
	if len(nodes) == 0 {
		return r.undrainNodes()
	}
	report := func(action string) {
		r.command.PrintErrf("[%d/%d] rack %q, %s: %s\n", r.state.DoneStepCount+1, len(r.state.Steps), r.nodes[nodes[0]].Rack, formatNodes(nodes), action)
	}
	selection := api.NodeSelection{Nodes: nodes}
	report("draining")
	if err := r.repeatRequest(func() (any, error) { return r.client.DrainNodes(r.ctx, selection) }); err != nil {
		return err
	}
	if err := r.waitUntilDrained(nodes, r.stepTimeout); err != nil {
		return err
	}
	if err := r.waitUntil(r.stepTimeout, func() (string, error) { return r.getStopObstacle(nodes) }); err != nil {
		return err
	}
	if err := r.lockCluster(); err != nil { // an operator may have given the lock to another run
		return err
	}
	report("restarting")
	if err := r.executeCommands(nodes); err != nil {
		return err
	}
	if err := r.waitUntil(r.stepTimeout, func() (string, error) { return r.getRestartObstacle(nodes) }); err != nil {
		return err
	}
	report("in step")
	return r.undrainNodes()
}

// executeCommands runs the operator's command for each node on which it has not succeeded yet. Names reach
// it only through the environment, so the shell never parses them.
func (r *rollingRestart) executeCommands(nodes []ids.Node) error {
	start := time.Now()
	errs := make([]error, len(nodes))
	var commands sync.WaitGroup
	for index, id := range nodes {
		if _, isExecuted := r.state.ExecutedAt[id]; isExecuted {
			continue
		}
		host, _, _ := net.SplitHostPort(r.nodes[id].PeerAddress) // validated when the node started
		command := exec.CommandContext(r.ctx, "sh", "-c", r.state.Command)
		command.Env = append(os.Environ(), fmt.Sprint("PACELOG_NODE_ID=", id), "PACELOG_NODE_HOST="+host, "PACELOG_RACK="+r.nodes[id].Rack)
		// With a pipe, Run would wait for a node that the command leaves running in the background.
		command.Stdout, command.Stderr = os.Stderr, os.Stderr
		commands.Go(func() { errs[index] = command.Run() })
	}
	commands.Wait()
	for index, id := range nodes {
		if errs[index] != nil {
			errs[index] = fmt.Errorf("--exec failed for node %d: %w", id, errs[index])
		} else if _, isExecuted := r.state.ExecutedAt[id]; !isExecuted {
			r.state.ExecutedAt[id] = start
		}
	}
	return errors.Join(errors.Join(errs...), r.saveState())
}

func (r *rollingRestart) hasRestarted(node api.Node) bool {
	return node.UptimeSeconds < time.Since(r.state.ExecutedAt[node.ID]).Seconds()
}

func (r *rollingRestart) getRestartObstacle(nodes []ids.Node) (string, error) {
	list, err := r.client.ListNodes(r.ctx)
	if err != nil {
		return "", err
	}
	var obstacles []string
	for _, id := range nodes {
		index := slices.Index(getNodeIDs(list.Nodes), id)
		switch {
		case index >= 0 && isLeavingCluster(list.Nodes[index]):
		case index < 0 || !list.Nodes[index].IsAlive:
			obstacles = append(obstacles, fmt.Sprintf("node %d is down", id))
		case !r.hasRestarted(list.Nodes[index]):
			obstacles = append(obstacles, fmt.Sprintf("node %d has not restarted since --exec ran", id))
		case !list.Nodes[index].IsReady:
			node := list.Nodes[index]
			obstacles = append(obstacles, fmt.Sprintf("node %d has %d of %d replicas in step (catching up: %s)", id, node.InStepCount, node.ReplicaCount, formatCatchUp(node.CatchUp)))
		}
	}
	return strings.Join(obstacles, "; "), nil
}

// undrainNodes undrains the current step.
func (r *rollingRestart) undrainNodes() error {
	if err := r.refreshNodes(); err != nil {
		return err
	}
	if r.state.DoneStepCount >= len(r.state.Steps) {
		return nil
	}
	for _, id := range r.state.Steps[r.state.DoneStepCount] {
		node, isMember := r.nodes[id]
		if !isMember || slices.Contains(r.state.AlreadyDrained, id) {
			continue
		}
		// A leaving node would be drained again if its decommissioning were cancelled. One that has no drain refuses.
		err := r.repeatRequest(func() (any, error) { return r.client.UndrainNodes(r.ctx, api.NodeSelection{Nodes: []ids.Node{id}}) })
		if err != nil && (!isLeavingCluster(node) || !hasErrorCode(err, controller.CodeConflict)) {
			return err
		}
	}
	return nil
}

// restoreCluster undoes the drain and the suspension, and deletes the state.
func (r *rollingRestart) restoreCluster() error {
	settings, err := r.getUnlockedSettings()
	if err != nil {
		return err
	}
	if err := r.undrainNodes(); err != nil {
		return err
	}
	if err := r.unlockCluster(settings); err != nil {
		return err
	}
	return vfs.RemoveFile(r.statePath)
}
