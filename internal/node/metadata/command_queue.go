package metadata

import (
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

// planFunction turns the current catalog into records. It runs off the loop.
type planFunction func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error)

type queuedCommand struct {
	plan planFunction
	done func(commandReply)
	kind commandKind
}

type commandKind int

const (
	kindNew commandKind = iota
	kindContinuation
	kindPeriodic
)

// admitCommand queues a new command, unless the queue is full.
func (s *Service) admitCommand(plan planFunction, done func(commandReply)) {
	if len(s.queue) >= maxQueuedCommands {
		done(commandReply{IsUnavailable: true})
		return
	}
	s.insertCommand(len(s.queue), queuedCommand{plan, done, kindNew})
}

// enqueueCommand queues a further step of an admitted command. New commands can neither displace nor delay it.
func (s *Service) enqueueCommand(plan planFunction, done func(commandReply)) {
	index := 0
	for index < len(s.queue) && (index == 0 && s.isExecuting || s.queue[index].kind == kindContinuation) {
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

// runNextCommand plans one command at a time, against a catalog that holds the whole log. The command stays at
// index 0 until it has finished.
func (s *Service) runNextCommand() {
	if s.isExecuting || len(s.queue) == 0 {
		return
	}
	command := s.queue[0]
	s.isExecuting = true
	finish := func(reply commandReply) {
		command.done(reply)
		s.queue, s.isExecuting = slices.Delete(s.queue, 0, 1), false
		s.Loop.Post(s.runNextCommand)
	}
	s.Access.ConfirmLeader(ids.MetadataGroup, func(g *group.Group, err error) {
		if err != nil || g.GetWaiterCount() > 0 {
			finish(commandReply{IsUnavailable: true})
			return
		}
		offset, term := g.GetState().NextOffset, g.GetTerm()
		s.awaitCatalog(commandReply{Offset: offset}, s.Now()+commandTimeout, func(bool) {
			if s.reader.offset != offset || s.isCatalogFromPeer || g.GetProposedOffset() != offset {
				finish(commandReply{IsUnavailable: true})
				return
			}
			if offset == 0 {
				s.planCommand(s.planBootstrap(), term, func(commandReply) { finish(commandReply{IsUnavailable: true}) })
				return
			}
			s.planCommand(command.plan, term, finish)
		})
	})
}

func (s *Service) planCommand(plan planFunction, term uint64, finish func(commandReply)) {
	catalog, view, offset := s.GetCatalog(), s.buildView(term), s.reader.offset
	var data batch.Batch
	var refusal *controller.Error
	s.Loop.Go(func() {
		var records []batch.Record
		records, refusal = plan(catalog, view)
		if len(records) > 0 {
			data = batch.Build(records)
		}
	}, func() {
		if data == nil {
			finish(commandReply{Refusal: refusal, Offset: offset, Term: term})
			return
		}
		s.Appends.StartAppend(&appends.Request{Group: ids.MetadataGroup, Batch: data, RequiredTerm: term, Timeout: commandTimeout, Done: func(result appends.Result) {
			isUnknown := result.Err == nodeerr.ErrOutcomeUnknown
			finish(commandReply{
				Refusal: refusal,
				Offset:  offset + data.GetOffsetCount(), Term: term, IsUnknown: isUnknown,
				IsUnavailable: result.Err != nil && !isUnknown,
			})
		}})
	})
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
