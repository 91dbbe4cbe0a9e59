package node

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

const (
	methodExecute = "node.execute"
	// methodRelay reaches the metadata leader through any node: a new node hears only its seeds, so it may
	// know no leader, or a former one.
	methodRelay       = "node.relay"
	commandRetryDelay = 50 * time.Millisecond
	commandTimeout    = 10 * time.Second
	// maxQueuedCommands bounds the commands that wait on the metadata leader. Further ones are retried.
	maxQueuedCommands = 256

	// Some committed commands need the confirmation of other nodes. propagationTimeout covers an election, and leaves
	// callers time to repeat the command. The margin lets the error arrive before the caller's own timeout.
	propagationTimeout        = 5 * time.Second
	propagationDeadlineMargin = 200 * time.Millisecond
	propagationCallTimeout    = 2 * time.Second
	propagationRetryDelay     = 20 * time.Millisecond
)

// commandReply is the metadata leader's answer to a command.
type commandReply struct {
	Refusal       *controller.Error `json:"refusal,omitempty"`
	IsUnavailable bool              `json:"is_unavailable,omitempty"`
	IsUnknown     bool              `json:"is_unknown,omitempty"`
	// Unconfirmed explains IsUnknown for a command that has committed.
	Unconfirmed unconfirmedError `json:"unconfirmed,omitempty"`
	// Offset is where the catalog reflects the command.
	Offset int64 `json:"offset"`
}

// unconfirmedError is the ErrOutcomeUnknown of a command that has committed, but is not in effect everywhere.
type unconfirmedError string

func (e unconfirmedError) Error() string { return string(e) }

func (unconfirmedError) Unwrap() error { return ErrOutcomeUnknown }

// planFunction turns the current catalog into records. It runs off the loop.
type planFunction func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error)

type queuedCommand struct {
	plan planFunction
	done func(commandReply)
}

type catalogWaiter struct {
	offset   int64
	deadline time.Duration
	done     func()
}

// controlPlane is the node's part in the metadata group.
type controlPlane struct {
	reader        catalogReader
	waiters       []catalogWaiter
	checks        topicChecks
	queue         []queuedCommand
	isExecuting   bool
	isRegistering bool
	isJoining     bool
}

func (n *Node) startControlPlane() {
	n.calls.handlers[methodExecute] = n.serveCommand
	n.calls.handlers[methodRelay] = func(payload []byte, reply func([]byte)) {
		n.sendCommand(n.GetGroupView(ids.MetadataGroup).Leader, methodExecute, payload, func(result commandReply) { reply(encodeJSON(result)) })
	}
	n.calls.handlers[methodFound] = func(_ []byte, reply func([]byte)) {
		n.foundCluster()
		reply(nil)
	}
	n.calls.handlers[methodStoreSettings] = n.handleSettingsUpdate
	n.calls.handlers[methodConfirmDeletion] = n.confirmDeletion
	n.calls.handlers[methodFoundGroup] = n.serveGroupFounding
	n.calls.handlers[methodGetCatalogEnd] = n.serveCatalogEnd
	n.calls.handlers[methodConfirmLeaders] = n.serveLeaderConfirmations
	n.control.checks.isLeaderAsked = map[ids.Node]bool{}
	n.restartCatalog()
	n.foundMetadataGroup()
}

// serveCommand runs on the metadata leader.
func (n *Node) serveCommand(payload []byte, reply func([]byte)) {
	var deletion *controller.Deletion
	n.enqueueCommand(func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
		var command controller.Command
		if err := json.Unmarshal(payload, &command); err != nil {
			return nil, &controller.Error{Code: controller.CodeInvalid, Message: fmt.Sprintf("malformed command: %v", err)}
		}
		records, refusal := controller.Plan(catalog, view, command)
		if command.DeleteTopic != nil && len(records) > 0 {
			deletion = new(controller.NewDeletion(catalog, view, command.DeleteTopic.Name))
		}
		return records, refusal
	}, func(result commandReply) {
		if deletion == nil || result.IsUnavailable || result.IsUnknown {
			reply(encodeJSON(result))
			return
		}
		n.completeDeletion(*deletion, propagationTimeout, func(unconfirmed unconfirmedError, offset int64) {
			result.IsUnknown, result.Unconfirmed, result.Offset = unconfirmed != "", unconfirmed, max(result.Offset, offset)
			reply(encodeJSON(result))
		})
	})
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("node: encode %T: %v", value, err))
	}
	return encoded
}

// Execute runs command on the metadata leader. It completes when the local catalog reflects it, the groups have
// stored any deletionSettings that it sets, and no group that it deletes can commit. The error is a
// *controller.Error, ErrUnavailable (nothing changed) or ErrOutcomeUnknown.
func (n *Node) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	payload := encodeJSON(command)
	n.loop.Post(func() {
		if target := command.FinalizeUpgrade; target != nil { // An older metadata leader could not name the cause.
			if refusal := n.catalog.Load().CheckUpgrade(*target, n.getMaxClusterVersions()); refusal != nil {
				done(refusal)
				return
			}
		}
		deadline := n.now() + timeout
		n.execute(payload, deadline, func(err error) {
			switch {
			case err != nil || !command.SetsDeletionRules():
				done(err)
			case n.now() >= deadline || n.isStopped: // the local catalog may not reflect the command
				done(ErrOutcomeUnknown)
			default:
				propagationDeadline := min(deadline-propagationDeadlineMargin, n.now()+propagationTimeout)
				n.distributeSettings(&command, propagationDeadline, done)
			}
		})
	})
}

func (n *Node) execute(payload []byte, deadline time.Duration, done func(error)) {
	target := n.GetGroupView(ids.MetadataGroup).Leader
	if target == ids.NoNode && len(n.peerList) > 0 {
		target = n.peerList[n.random.IntN(len(n.peerList))].id
	}
	n.sendCommand(target, methodRelay, payload, func(reply commandReply) {
		switch {
		case reply.IsUnavailable && !n.isStopped && n.now()+commandRetryDelay < deadline:
			n.loop.After(commandRetryDelay, func() { n.execute(payload, deadline, done) })
		case reply.IsUnavailable:
			done(fmt.Errorf("the metadata group has no leader that this node can reach: %w", ErrUnavailable))
		case reply.Unconfirmed != "":
			done(reply.Unconfirmed)
		case reply.IsUnknown:
			done(ErrOutcomeUnknown)
		default:
			n.control.waiters = append(n.control.waiters, catalogWaiter{reply.Offset, deadline, func() {
				if reply.Refusal != nil {
					done(reply.Refusal)
				} else {
					done(nil)
				}
			}})
			n.releaseCatalogWaiters()
		}
	})
}

func (n *Node) sendCommand(target ids.Node, method string, payload []byte, done func(commandReply)) {
	lane := transport.Control
	if len(payload) > 64<<10 {
		lane = transport.Bulk
	}
	n.call(target, lane, method, payload, 2*commandTimeout, func(result CallResult) {
		reply := commandReply{IsUnavailable: result.Err == ErrUnavailable, IsUnknown: result.Err == ErrOutcomeUnknown}
		if result.Err == nil && json.Unmarshal(result.Payload, &reply) != nil {
			reply.IsUnknown = true
		}
		done(reply)
	})
}

// releaseCatalogWaiters completes the commands that the local catalog reflects. At its deadline a command
// completes anyway: it has been committed.
func (n *Node) releaseCatalogWaiters() {
	var released []catalogWaiter
	n.control.waiters = slices.DeleteFunc(n.control.waiters, func(waiter catalogWaiter) bool {
		isDone := n.control.reader.offset >= waiter.offset || n.now() >= waiter.deadline || n.isStopped
		if isDone {
			released = append(released, waiter)
		}
		return isDone
	})
	for _, waiter := range released {
		waiter.done()
	}
}

func (n *Node) enqueueCommand(plan planFunction, done func(commandReply)) {
	if len(n.control.queue) >= maxQueuedCommands {
		done(commandReply{IsUnavailable: true})
		return
	}
	n.control.queue = append(n.control.queue, queuedCommand{plan, done})
	n.runNextCommand()
}

// runNextCommand plans one command at a time, against a catalog that holds the whole log.
func (n *Node) runNextCommand() {
	c := &n.control
	if c.isExecuting || len(c.queue) == 0 {
		return
	}
	command := c.queue[0]
	c.queue, c.isExecuting = c.queue[1:], true
	finish := func(reply commandReply) {
		command.done(reply)
		c.isExecuting = false
		n.loop.Post(n.runNextCommand)
	}
	n.confirmAccess(ids.MetadataGroup, Linearizable, NoTerm, func(g *group, err error) {
		if err != nil || g.GetWaiterCount() > 0 {
			finish(commandReply{IsUnavailable: true})
			return
		}
		offset, term := g.GetState().NextOffset, g.GetTerm()
		c.waiters = append(c.waiters, catalogWaiter{offset, n.now() + commandTimeout, func() {
			if c.reader.offset != offset || g.GetProposedOffset() != offset {
				finish(commandReply{IsUnavailable: true})
				return
			}
			if offset == 0 {
				n.planCommand(n.planFounding(), term, func(commandReply) { finish(commandReply{IsUnavailable: true}) })
				return
			}
			n.planCommand(command.plan, term, finish)
		}})
		n.releaseCatalogWaiters()
	})
}

func (n *Node) planCommand(plan planFunction, term uint64, finish func(commandReply)) {
	catalog, view, offset := n.catalog.Load(), n.buildView(term), n.control.reader.offset
	var data batch.Batch
	var refusal *controller.Error
	n.loop.Go(func() {
		var records []batch.Record
		if records, refusal = plan(catalog, view); len(records) > 0 {
			data = batch.Build(records)
		}
	}, func() {
		if data == nil {
			finish(commandReply{Refusal: refusal, Offset: offset})
			return
		}
		n.append(&AppendRequest{Group: ids.MetadataGroup, Batch: data, RequiredTerm: term, Timeout: commandTimeout, Done: func(result AppendResult) {
			isUnknown := result.Err == ErrOutcomeUnknown
			finish(commandReply{Offset: offset + data.GetOffsetCount(), IsUnknown: isUnknown, IsUnavailable: result.Err != nil && !isUnknown})
		}})
	})
}

func (n *Node) buildView(term uint64) controller.View {
	downtimes := map[ids.Node]time.Duration{}
	for _, p := range n.peerList {
		if !p.link.IsAlive {
			downtimes[p.id] = max(n.now()-p.downSince, 1)
		}
	}
	return controller.View{
		GetDowntime: func(id ids.Node) time.Duration { return downtimes[id] }, GetGroup: n.GetGroupView,
		NewRandom: rand.New(rand.NewPCG(n.random.Uint64(), n.random.Uint64())).Uint64, Generation: raft.GetGeneration(term),
		MaxClusterVersions: n.getMaxClusterVersions(), FullNodes: n.listNodesWithFullProducerMemory(),
	}
}

func (n *Node) tickControlPlane() {
	n.releaseCatalogWaiters()
	n.checkCatalogCurrent()
	if n.isDue(100*time.Millisecond, 0) {
		n.failCalls(func(ids.Node) bool { return false })
		n.registerSelf()
	}
	g := n.groups[ids.MetadataGroup]
	if g == nil || !g.IsEstablishedLeader() || n.control.isExecuting {
		return
	}
	if n.isDue(time.Second, 0) && g.GetLeaderAge() > distantHeartbeatInterval {
		n.enqueueCommand(func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
			return controller.Reconcile(catalog, view), nil
		}, func(commandReply) {})
		n.retryDeletions(time.Second)
	}
}
