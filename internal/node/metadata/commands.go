package metadata

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
)

const (
	methodExecute = "node.execute"
	// methodRelay reaches the metadata leader through any node: a new node hears only its seeds, so it may
	// know no leader, or a former one.
	methodRelay       = "node.relay"
	commandRetryDelay = 50 * time.Millisecond
	commandTimeout    = 10 * time.Second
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
	// Term is the leader's. Release 0.3.0 omits it.
	Term uint64 `json:"term,omitempty"`
}

// unconfirmedError is the ErrOutcomeUnknown of a command that has committed, but is not in effect everywhere.
type unconfirmedError string

func (e unconfirmedError) Error() string { return string(e) }

func (unconfirmedError) Unwrap() error { return nodeerr.ErrOutcomeUnknown }

type catalogWaiter struct {
	offset   int64
	deadline time.Duration
	done     func()
}

func (s *Service) StartMetadata() {
	s.Calls.RegisterHandler(methodExecute, s.serveCommand)
	s.Calls.RegisterHandler(methodRelay, func(payload []byte, reply func([]byte)) {
		s.sendCommand(s.Routes.GetGroupView(ids.MetadataGroup).Leader, methodExecute, payload,
			func(result commandReply) { reply(rpc.EncodeJSON(result)) })
	})
	s.Calls.RegisterHandler(methodBootstrap, func(_ []byte, reply func([]byte)) {
		s.bootstrapCluster()
		reply(nil)
	})
	s.Calls.RegisterHandler(methodStoreSettings, s.handleSettingsUpdate)
	s.Calls.RegisterHandler(methodConfirmDeletion, s.confirmDeletion)
	s.Calls.RegisterHandler(methodBootstrapGroup, s.serveGroupBootstrap)
	s.Calls.RegisterHandler(methodGetCatalogEnd, s.serveCatalogEnd)
	s.Calls.RegisterHandler(methodConfirmLeaders, s.serveLeaderConfirmations)
	s.RestartCatalog()
	s.BootstrapMetadataGroup()
}

// serveCommand runs on the metadata leader.
func (s *Service) serveCommand(payload []byte, reply func([]byte)) {
	var deletion *controller.Deletion
	var isRevocation bool
	s.enqueueCommand(func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
		var command controller.Command
		if err := json.Unmarshal(payload, &command); err != nil {
			return nil, &controller.Error{
				Code: controller.CodeInvalid, Message: fmt.Sprintf("malformed command: %v", err),
			}
		}
		records, refusal := controller.Plan(catalog, view, command)
		isRevocation = command.MayRevokeAccess() && len(records) > 0
		switch deleted := command.DeleteTopic; {
		case deleted == nil || command.ValidateOnly:
		case len(records) > 0:
			deletion = new(controller.NewDeletion(catalog, view, deleted.Name))
		case catalog.FindDeletion(deleted.Name) != nil:
			// "Not found" would tell the caller that the topic takes no more appends.
			deletion, refusal = catalog.FindDeletion(deleted.Name), nil
		}
		return records, refusal
	}, func(result commandReply) {
		if isRevocation && !result.IsUnavailable && !result.IsUnknown {
			s.awaitInStepReplicas(func(unconfirmed unconfirmedError) {
				result.IsUnknown, result.Unconfirmed = unconfirmed != "", unconfirmed
				reply(rpc.EncodeJSON(result))
			})
			return
		}
		if deletion == nil || result.IsUnavailable || result.IsUnknown {
			reply(rpc.EncodeJSON(result))
			return
		}
		s.completeDeletion(*deletion, propagationTimeout, func(unconfirmed unconfirmedError, offset int64) {
			result.IsUnknown, result.Unconfirmed, result.Offset = unconfirmed != "", unconfirmed, max(result.Offset,
				offset)
			reply(rpc.EncodeJSON(result))
		})
	})
}

// Execute runs command on the metadata leader. It completes when the local catalog reflects it, the groups have
// stored any DeletionSettings that it sets, and no group that it deletes can commit. The error is a
// *controller.Error, ErrUnavailable (nothing changed) or ErrOutcomeUnknown.
func (s *Service) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	payload := rpc.EncodeJSON(command)
	s.Loop.Post(func() {
		if target := command.FinalizeUpgrade; target != nil { // An older metadata leader could not name the cause.
			if refusal := s.GetCatalog().CheckUpgrade(*target, s.Peers.GetMaxClusterVersions()); refusal != nil {
				done(refusal)
				return
			}
		}
		deadline := s.Now() + timeout
		s.executeCommand(payload, deadline, func(err error) {
			switch {
			case err != nil || !command.SetsDeletionRules():
				done(err)
			case s.Now() >= deadline || s.IsStopped(): // the local catalog may not reflect the command
				done(nodeerr.ErrOutcomeUnknown)
			default:
				s.distributeSettings(&command, deadline-propagationDeadlineMargin, done)
			}
		})
	})
}

func (s *Service) executeCommand(payload []byte, deadline time.Duration, done func(error)) {
	target := s.Routes.GetGroupView(ids.MetadataGroup).Leader
	if target == ids.NoNode && len(s.Peers.ListPeers()) > 0 {
		target = s.Peers.ListPeers()[s.Random.IntN(len(s.Peers.ListPeers()))].ID
	}
	s.sendCommand(target, methodRelay, payload, func(reply commandReply) {
		switch {
		case reply.IsUnavailable && !s.IsStopped() && s.Now()+commandRetryDelay < deadline:
			s.Loop.After(commandRetryDelay, func() { s.executeCommand(payload, deadline, done) })
		case reply.IsUnavailable:
			done(fmt.Errorf("the metadata group has no leader that this node can reach: %w", nodeerr.ErrUnavailable))
		case reply.Unconfirmed != "":
			done(reply.Unconfirmed)
		case reply.IsUnknown:
			done(nodeerr.ErrOutcomeUnknown)
		default:
			s.waiters = append(s.waiters, catalogWaiter{reply.Offset, deadline, func() {
				if reply.Refusal != nil {
					done(reply.Refusal)
				} else {
					done(nil)
				}
			}})
			s.ReleaseCatalogWaiters()
		}
	})
}

func (s *Service) sendCommand(target ids.Node, method string, payload []byte, done func(commandReply)) {
	lane := transport.Control
	if len(payload) > 64<<10 {
		lane = transport.Bulk
	}
	s.Calls.StartCall(target, lane, method, payload, 2*commandTimeout, func(result rpc.Result) {
		reply := commandReply{
			IsUnavailable: result.Err == nodeerr.ErrUnavailable, IsUnknown: result.Err == nodeerr.ErrOutcomeUnknown,
		}
		if result.Err == nil && json.Unmarshal(result.Payload, &reply) != nil {
			reply.IsUnknown = true
		}
		done(reply)
	})
}

// ReleaseCatalogWaiters completes the commands that the local catalog reflects. At its deadline a command
// completes anyway: it has been committed.
func (s *Service) ReleaseCatalogWaiters() {
	var released []catalogWaiter
	s.waiters = slices.DeleteFunc(s.waiters, func(waiter catalogWaiter) bool {
		isDone := s.reader.offset >= waiter.offset || s.Now() >= waiter.deadline || s.IsStopped()
		if isDone {
			released = append(released, waiter)
		}
		return isDone
	})
	for _, waiter := range released {
		waiter.done()
	}
}

func (s *Service) TickCatalog() {
	s.ReleaseCatalogWaiters()
	s.checkCatalogCurrent()
}

// TickCommands registers this node, and runs the periodic commands of the metadata leader.
func (s *Service) TickCommands() {
	if s.IsDue(100*time.Millisecond, 0) {
		s.registerSelf()
	}
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil || !g.IsEstablishedLeader() || s.isExecuting {
		return
	}
	if s.IsDue(time.Second, 0) && g.GetLeaderAge() > peers.SlowHeartbeatInterval {
		loads := s.Loads.TakeLoads()
		s.enqueueCommand(func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
			view.Loads = loads
			return controller.Reconcile(catalog, view), nil
		}, func(commandReply) {})
		s.retryDeletions(time.Second)
	}
}
