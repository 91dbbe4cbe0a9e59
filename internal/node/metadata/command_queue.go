package metadata

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
)

// maxQueuedCommands is the queue length at which the metadata leader refuses new commands. They are retried.
const maxQueuedCommands = 256

// Creations of topics that wait together share one batch. Each batch costs several round trips, and on each node a copy
// of the catalog's maps.
const (
	maxSharedCreationCount = 64
	maxSharedCreationBytes = 4 << 10 // of one command, which the loop decodes
)

// planFunction turns the current catalog into records. It runs off the loop.
type planFunction func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error)

type queuedCommand struct {
	plan planFunction
	done func(commandReply)
	kind commandKind
}

type commandKind int

const (
	kindNew      commandKind = iota
	kindCreation             // a new command that creates a topic
	kindContinuation
	kindPeriodic
)

// admitCommand queues a new command, unless the queue is full.
func (s *Service) admitCommand(payload []byte, plan planFunction, done func(commandReply)) {
	if len(s.queue) >= maxQueuedCommands {
		done(commandReply{IsUnavailable: true})
		return
	}
	kind := kindNew
	var command controller.Command
	if len(payload) <= maxSharedCreationBytes && json.Unmarshal(payload, &command) == nil && command.CreateTopic != nil {
		kind = kindCreation
	}
	s.insertCommand(len(s.queue), queuedCommand{plan, done, kind})
}

// enqueueCommand queues a further step of an admitted command. New commands can neither displace nor delay it.
func (s *Service) enqueueCommand(plan planFunction, done func(commandReply)) {
	index := s.executingCount
	for index < len(s.queue) && s.queue[index].kind == kindContinuation {
		index++
	}
	s.insertCommand(index, queuedCommand{plan, done, kindContinuation})
}

func (s *Service) insertCommand(index int, command queuedCommand) {
	s.queue = slices.Insert(s.queue, index, command)
	s.runNextCommand()
}

func (s *Service) hasPeriodicCommand() bool {
	return slices.ContainsFunc(s.queue, func(command queuedCommand) bool { return command.kind == kindPeriodic })
}

// runNextCommand plans one command at a time, or one run of creations, against a catalog that holds the whole log. They
// stay at the start of the queue until they have finished.
func (s *Service) runNextCommand() {
	if s.executingCount > 0 || len(s.queue) == 0 {
		return
	}
	// A command that arrives later must not share this confirmation, because its refusal could be outdated.
	plans := []planFunction{s.queue[0].plan}
	for s.queue[0].kind == kindCreation && len(plans) < min(len(s.queue), maxSharedCreationCount) && s.queue[len(plans)].kind == kindCreation {
		plans = append(plans, s.queue[len(plans)].plan)
	}
	s.executingCount = len(plans)
	finish := func(replies []commandReply) {
		for index, reply := range replies {
			s.queue[index].done(reply)
		}
		s.queue, s.executingCount = slices.Delete(s.queue, 0, len(plans)), 0
		s.Loop.Post(s.runNextCommand)
	}
	refuseAll := func() { finish(slices.Repeat([]commandReply{{IsUnavailable: true}}, len(plans))) }
	s.Access.ConfirmLeader(ids.MetadataGroup, func(g *group.Group, err error) {
		if err != nil || g.GetWaiterCount() > 0 {
			refuseAll()
			return
		}
		offset, term := g.GetState().NextOffset, g.GetTerm()
		s.awaitCatalog(commandReply{Offset: offset}, s.Now()+commandTimeout, func(bool) {
			switch {
			case s.reader.offset != offset || s.isCatalogFromPeer || g.GetProposedOffset() != offset:
				refuseAll()
			case offset == 0:
				s.commitPlans([]planFunction{s.planBootstrap()}, term, func([]commandReply) { refuseAll() })
			default:
				s.commitPlans(plans, term, finish)
			}
		})
	})
}

// commitPlans appends the records of all plans as one batch, and passes a reply for each to finish.
func (s *Service) commitPlans(plans []planFunction, term uint64, finish func([]commandReply)) {
	catalog, view := s.GetCatalog(), s.buildView(term)
	var data batch.Batch
	var replies []commandReply
	s.Loop.Go(func() {
		var records []batch.Record
		if records, replies = runPlans(plans, catalog, view); len(records) > 0 {
			data = batch.Build(records)
		}
	}, func() {
		if data == nil {
			finish(replies)
			return
		}
		s.Appends.StartAppend(&appends.Request{Group: ids.MetadataGroup, Batch: data, RequiredTerm: term, Timeout: commandTimeout, Done: func(result appends.Result) {
			if result.Err != nil {
				markUncommitted(replies, view.Offset, result.Err == nodeerr.ErrOutcomeUnknown)
			}
			finish(replies)
		}})
	})
}

// runPlans gives each plan the catalog with the records of those before it. The replies assume that all records commit.
func runPlans(plans []planFunction, catalog *controller.Catalog, view controller.View) (records []batch.Record, replies []commandReply) {
	draft := catalog.NewDraft()
	for index, plan := range plans {
		planned, refusal := plan(&draft.Catalog, view)
		for position := range planned {
			planned[position].Offset = view.Offset + int64(position)
		}
		records, view.Offset = append(records, planned...), view.Offset+int64(len(planned))
		replies = append(replies, commandReply{Refusal: refusal, Offset: view.Offset, Term: view.Term})
		if index+1 < len(plans) && draft.AddRecords(planned) != nil {
			break // every node halts at those records
		}
	}
	return records, append(replies, slices.Repeat([]commandReply{{IsUnavailable: true}}, len(plans)-len(replies))...)
}

// markUncommitted changes the replies of runPlans for a batch at startOffset whose append has failed.
func markUncommitted(replies []commandReply, startOffset int64, isUnknown bool) {
	for index := range replies {
		reply := &replies[index]
		if reply.Offset > startOffset {
			startOffset, reply.IsUnknown, reply.IsUnavailable = reply.Offset, isUnknown, !isUnknown
		} else { // It has no records, and its refusal may follow from those of another command.
			*reply = commandReply{IsUnavailable: true}
		}
	}
}

func (s *Service) buildView(term uint64) controller.View {
	downtimes := map[ids.Node]time.Duration{}
	incarnations := map[ids.Node]ids.Incarnation{s.Config.ID: s.Directory.GetIdentity().Incarnation}
	for _, p := range s.Peers.ListPeers() {
		if !p.Link.IsAlive {
			downtimes[p.ID] = max(s.Now()-p.DownSince, 1)
		} else {
			incarnations[p.ID] = p.Link.Incarnation
		}
	}
	return controller.View{
		GetDowntime: func(id ids.Node) time.Duration { return downtimes[id] }, GetGroup: s.Routes.GetGroupView,
		NewRandom:          rand.New(rand.NewPCG(s.Random.Uint64(), s.Random.Uint64())).Uint64,
		TimeMillis:         s.Peers.GetTimeBounds().Latest.UnixMilli(),
		EarliestTimeMillis: s.Peers.GetTimeBounds().Earliest.UnixMilli(),
		IsClockUnconfirmed: !s.Peers.IsClockConfirmed(),
		Term:               term,
		ClusterVersion:     s.Directory.GetClusterVersion(),
		Incarnations:       incarnations,
		FailedNodes:        s.Peers.ListFailedNodes(),
		Offset:             s.reader.offset,
		Generation:         raft.GetGeneration(term),
		MaxClusterVersions: s.Peers.GetMaxClusterVersions(), FullNodes: s.Producers.ListNodesWithFullProducerMemory(),
	}
}
