package metadata

import (
	"cmp"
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
	"pacelog/internal/version"
)

const (
	methodExecute = "node.execute"
	// methodRelay reaches the metadata leader through any node: a new node hears only its seeds, so it may
	// know no leader, or a former one.
	methodRelay = "node.relay"
	// The checked methods carry the commands of clients. They differ from the others only in their names.
	methodExecuteChecked = "node.execute-checked"
	methodRelayChecked   = "node.relay-checked"
	commandRetryDelay    = 50 * time.Millisecond
	commandTimeout       = 10 * time.Second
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
	// IsLastStep means that a RevokeAll has left nothing for a further one. Release 0.5.0 omits it.
	IsLastStep bool `json:"is_last_step,omitempty"`
	// Term is the leader's.
	Term uint64 `json:"term,omitempty"`
	// TicketNumber answers a ticketRequest.
	TicketNumber int64 `json:"ticket_time,omitempty"`
}

// unconfirmedError is the ErrOutcomeUnknown of a command that has committed, but is not in effect everywhere.
type unconfirmedError string

func (e unconfirmedError) Error() string { return string(e) }

func (unconfirmedError) Unwrap() error { return nodeerr.ErrOutcomeUnknown }

type catalogWaiter struct {
	reply    commandReply
	deadline time.Duration
	done     func(isReflected bool)
}

func (s *Service) StartMetadata() {
	s.registerCommandMethods(methodRelay, methodExecute)
	s.registerCommandMethods(methodRelayChecked, methodExecuteChecked)
	s.Calls.RegisterHandler(methodBootstrap, func(_ []byte, reply func([]byte)) {
		s.bootstrapCluster()
		reply(nil)
	})
	s.Calls.RegisterHandler(methodStoreSettings, s.handleSettingsUpdate)
	s.Calls.RegisterHandler(methodConfirmDeletion, s.confirmDeletion)
	s.Calls.RegisterHandler(methodReportMemberships, s.serveMembershipReports)
	s.Calls.RegisterHandler(methodBootstrapGroup, s.serveGroupBootstrap)
	s.Calls.RegisterHandler(methodGetCatalogEnd, s.serveCatalogEnd)
	s.Calls.RegisterHandler(methodConfirmLeaders, s.serveLeaderConfirmations)
	s.Calls.RegisterHandler(methodGetCatalogVersion, s.serveCatalogVersion)
	s.Calls.RegisterHandler(methodGrantLoginLease, s.serveLoginLease)
	s.Calls.RegisterHandler(methodRecordStop, s.serveStop)
	s.Calls.RegisterHandler(methodReadCatalog, s.serveCatalogRead)
	s.RestartCatalog()
	s.BootstrapMetadataGroup()
}

func (s *Service) registerCommandMethods(relayMethod, executeMethod string) {
	s.Calls.RegisterHandler(executeMethod, s.serveCommand)
	s.Calls.RegisterHandler(relayMethod, func(payload []byte, reply func([]byte)) {
		s.sendCommand(s.Routes.GetGroupView(ids.MetadataGroup).Leader, executeMethod, payload,
			func(result commandReply) { reply(rpc.EncodeJSON(result)) })
	})
}

// serveCommand runs on the metadata leader.
func (s *Service) serveCommand(payload []byte, reply func([]byte)) {
	if string(payload) == ticketRequest {
		s.issueTicket(reply)
		return
	}
	s.runCommand(payload, nil, reply)
}

// runCommand queues a deletion a second time, with the result of its probe, so that the probe delays no other command.
func (s *Service) runCommand(payload []byte, probe *deletionProbe, reply func([]byte)) {
	var deletion *controller.Deletion
	var probedName string
	var changesAccess, revokesAccess, revokesCertificates, needsProbe, isRevokeAll, isUnfinished bool
	submitCommand := func(plan planFunction, done func(commandReply)) { s.admitCommand(payload, plan, done) }
	if probe != nil {
		submitCommand = s.enqueueCommand
	}
	submitCommand(func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
		var command ticketedCommand
		if err := json.Unmarshal(payload, &command); err != nil {
			return nil, &controller.Error{
				Code: controller.CodeInvalid, Message: fmt.Sprintf("malformed command: %v", err),
			}
		}
		if needsProbe = command.DeleteTopic != nil && probe == nil; needsProbe {
			probedName = command.DeleteTopic.Name
			return nil, nil
		}
		if probe != nil {
			view = probe.completeView(view)
		}
		if refusal := cmp.Or(catalog.AuthorizeCommand(&command.Command), s.userPause.checkCommand(&command.Command)); refusal != nil {
			return nil, refusal
		}
		isRevokeAll = command.RevokeAll != nil && command.Caller != nil && command.Caller.User == "" // no other may run
		if refusal := command.checkVersion(catalog, view, s.GetCommandVersion().Origin); refusal != nil {
			isUnfinished = true
			return nil, refusal
		}
		isUnfinished = isRevokeAll && catalog.CountCredentials() > controller.MaxUsersPerCommand
		records, refusal := controller.Plan(catalog, view, command.Command)
		if refusal != nil && refusal.Code != controller.CodeNotFound {
			return nil, refusal
		}
		// A command without an effect may repeat one that is not in effect everywhere.
		changesAccess, revokesAccess, revokesCertificates = command.MayChangeAccess(), catalog.MayRevokeAccess(&command.Command), command.MayRevokeCertificates()
		// A coordinator that still saw the topic as deleted would report no committed offsets.
		changesAccess = changesAccess || command.PublishesTopic()
		switch deleted := command.DeleteTopic; {
		case deleted == nil || command.ValidateOnly:
		case len(records) > 0:
			if refusal := catalog.CheckDeletionReachesGroups(view, deleted.Name, probe.hasAnswered); refusal != nil {
				return nil, refusal
			}
			deletion = new(deleted.BuildDeletion(catalog, view))
		case catalog.FindDeletion(deleted.Name) != nil:
			// "Not found" would tell the caller that the topic takes no more appends.
			deletion, refusal = catalog.FindDeletion(deleted.Name), nil
		}
		return catalog.TouchEntities(&command.Command, records), refusal
	}, func(result commandReply) {
		if isRevokeAll {
			s.updateUserPause(isUnfinished)
			result.IsLastStep = !isUnfinished
		} else if result.Refusal != nil && result.Refusal.Code == codeUsersPaused {
			result = commandReply{IsUnavailable: true}
		}
		if needsProbe {
			s.probeForDeletion(probedName, func(probed *deletionProbe) { s.runCommand(payload, probed, reply) })
			return
		}
		if changesAccess && !result.IsUnavailable && !result.IsUnknown {
			s.awaitAccessChange(result, revokesAccess, revokesCertificates, func(unconfirmed unconfirmedError) {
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
	s.Loop.Post(func() {
		if target := command.FinalizeUpgrade; target != nil { // An older metadata leader could not name the cause.
			if refusal := s.checkFinalization(*target); refusal != nil {
				done(refusal)
				return
			}
		}
		deadline := s.Now() + timeout
		finish := func(err error) {
			switch {
			case err != nil || !command.SetsDeletionRules() && !command.SetsGroupCount():
				done(err)
			case s.Now() >= deadline || s.IsStopped():
				done(nodeerr.ErrOutcomeUnknown)
			default:
				s.distributeSettings(&command, deadline-propagationDeadlineMargin, done)
			}
		}
		request := &commandRequest{service: s, command: command, deadline: deadline, done: finish}
		request.startAttempt()
	})
}

// checkFinalization also refuses target while a member may be unable to store it, which would disconnect that member.
func (s *Service) checkFinalization(target version.Cluster) *controller.Error {
	catalog := s.GetCatalog()
	if refusal := catalog.CheckUpgrade(target, s.Peers.GetMaxClusterVersions()); refusal != nil || catalog.ClusterVersion >= target {
		return refusal
	}
	for _, id := range s.Peers.ListFailedNodes() {
		if registered := catalog.Nodes[id]; registered == nil || registered.State != controller.NodeDecommissioned {
			return &controller.Error{Code: controller.CodeConflict, Message: fmt.Sprintf(
				"node %d may be unable to store cluster version %d: its disk is full, failed or stalled, or it is stopping; "+
					"see pacelog cluster status, and repair or decommission the node", id, target)}
		}
	}
	return nil
}

// selectCommandTarget returns the metadata leader, or else a peer that may reach it.
func (s *Service) selectCommandTarget() ids.Node {
	target := s.Routes.GetGroupView(ids.MetadataGroup).Leader
	if target == ids.NoNode && len(s.Peers.ListPeers()) > 0 {
		target = s.Peers.ListPeers()[s.Random.IntN(len(s.Peers.ListPeers()))].ID
	}
	return target
}

// executeCommand runs a command of this node, which needs no version.
func (s *Service) executeCommand(payload []byte, deadline time.Duration, done func(error)) {
	s.sendCommand(s.selectCommandTarget(), methodRelay, payload, func(reply commandReply) {
		if reply.IsUnavailable && !s.IsStopped() && s.Now()+commandRetryDelay < deadline {
			s.Loop.After(commandRetryDelay, func() { s.executeCommand(payload, deadline, done) })
		} else {
			s.completeCommand(reply, deadline, done)
		}
	})
}

func (s *Service) completeCommand(reply commandReply, deadline time.Duration, done func(error)) {
	switch {
	case reply.IsUnavailable:
		done(errNoMetadataLeader)
	case reply.Unconfirmed != "":
		done(reply.Unconfirmed)
	case reply.IsUnknown:
		done(nodeerr.ErrOutcomeUnknown)
	default:
		s.awaitCatalog(reply, deadline, func(isReflected bool) {
			switch {
			case reply.Refusal != nil:
				done(reply.Refusal)
			case !isReflected:
				done(errCatalogBehind)
			default:
				done(nil)
			}
		})
	}
}

// awaitCatalog calls done once the local catalog reflects reply, or at deadline.
func (s *Service) awaitCatalog(reply commandReply, deadline time.Duration, done func(isReflected bool)) {
	s.waiters = append(s.waiters, catalogWaiter{reply, deadline, done})
	s.ReleaseCatalogWaiters()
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

// ReleaseCatalogWaiters completes the calls of awaitCatalog.
func (s *Service) ReleaseCatalogWaiters() {
	var released []catalogWaiter
	s.waiters = slices.DeleteFunc(s.waiters, func(waiter catalogWaiter) bool {
		isDone := s.catchUpWith(waiter.reply) || s.Now() >= waiter.deadline || s.IsStopped()
		if isDone {
			released = append(released, waiter)
		}
		return isDone
	})
	for _, waiter := range released {
		waiter.done(s.catchUpWith(waiter.reply))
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
	if s.IsDue(purgeInterval, 0) {
		s.purgeIfDiskIsLow()
	}
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil || !g.IsEstablishedLeader() {
		return
	}
	if reset := findPendingReset(s.Directory.GetIdentity().Lineage, s.GetCatalog()); reset != nil && !s.hasPeriodicCommand() {
		plan := func(catalog *controller.Catalog, _ controller.View) ([]batch.Record, *controller.Error) {
			if catalog.ResetGeneration >= reset.Generation { // The published catalog was behind the log.
				return nil, nil
			}
			return controller.PlanReset(catalog, reset.ResetCutoff, reset.Generation)
		}
		s.insertCommand(len(s.queue), queuedCommand{plan, func(commandReply) {}, kindPeriodic})
	}
	if s.IsDue(time.Second, 0) && g.GetLeaderAge() > peers.SlowHeartbeatInterval && !s.hasPeriodicCommand() {
		loads, storedBytes, hasChanges := s.Loads.TakeLoads(), s.Loads.GetStoredBytes(), false
		if !s.startReconciliation(loads != nil) {
			s.retryDeletions(time.Second)
			return
		}
		plan := func(catalog *controller.Catalog, view controller.View) ([]batch.Record, *controller.Error) {
			view.Loads, view.StoredBytes = loads, storedBytes
			records := controller.Reconcile(catalog, view)
			hasChanges = len(records) > 0
			return records, nil
		}
		done := func(commandReply) {
			if hasChanges { // More moves are likely to follow, and their sizes decide how many start at once.
				s.Loads.MeasureStoredBytes()
				s.reconciliation = reconciliation{}
			}
		}
		s.insertCommand(len(s.queue), queuedCommand{plan, done, kindPeriodic})
		s.retryDeletions(time.Second)
	}
}
