package metadata

import (
	"math/rand/v2"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
)

// maxQueuedCommands bounds the commands that wait on the metadata leader. Further ones are retried.
const maxQueuedCommands = 256

// planFunction turns the current catalog into records. It runs off the loop.
type planFunction func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error)

type queuedCommand struct {
	plan planFunction
	done func(commandReply)
}

func (s *Service) enqueueCommand(plan planFunction, done func(commandReply)) {
	if len(s.queue) >= maxQueuedCommands {
		done(commandReply{IsUnavailable: true})
		return
	}
	s.queue = append(s.queue, queuedCommand{plan, done})
	s.runNextCommand()
}

// runNextCommand plans one command at a time, against a catalog that holds the whole log.
func (s *Service) runNextCommand() {
	if s.isExecuting || len(s.queue) == 0 {
		return
	}
	command := s.queue[0]
	s.queue, s.isExecuting = s.queue[1:], true
	finish := func(reply commandReply) {
		command.done(reply)
		s.isExecuting = false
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
	s.order.recent = s.reader.partial.recent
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
		Term:               term,
		Incarnations:       incarnations,
		FailedNodes:        s.Peers.ListFailedNodes(),
		Offset:             s.reader.offset,
		Generation:         raft.GetGeneration(term),
		MaxClusterVersions: s.Peers.GetMaxClusterVersions(), FullNodes: s.Producers.ListNodesWithFullProducerMemory(),
	}
}
