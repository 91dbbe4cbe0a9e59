// Package componenttest lets a test run one component of a node alone, with real replicas and virtual time.
package componenttest

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// Fixture is the surroundings of a component on node 1.
type Fixture struct {
	Context *process.Context
	Groups  *group.Table
	Peers   *Peers

	t         testing.TB
	scheduler *looptest.Scheduler
	host      *groupHost
}

// NewFixture returns a fixture without replicas, whose peers 2 and 3 are alive.
func NewFixture(t testing.TB) *Fixture {
	f := &Fixture{t: t, scheduler: looptest.NewScheduler(), Groups: &group.Table{}, Peers: &Peers{}, host: &groupHost{}}
	f.Context = process.NewContext(process.Config{ID: 1, DataDirectory: "/", MemoryLimitBytes: 64 << 20},
		f.scheduler.NewLoop(), rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
	f.Context.Loop.SetFlush(f.Context.ClearCachedTime)
	for id := range ids.Node(3) {
		added := &peers.Peer{ID: id + 1, Link: raft.Link{IsAlive: id > 0, Incarnation: 1}, Attachments: peers.Registry.NewSet()}
		f.Peers.nodes = append(f.Peers.nodes, added)
	}
	f.Groups.Init(f.Context, group.Dependencies{
		WAL: f.host, Peers: f.Peers, Rounds: f.host, Routes: f.host, Producers: f.host, Health: f.host, Metadata: f.host,
	})
	f.RunFor(time.Second) // components take the time 0 for "never"
	return f
}

// RunFor runs the loop's tasks and timers.
func (f *Fixture) RunFor(duration time.Duration) {
	f.scheduler.RunFor(duration)
	f.Context.ClearCachedTime()
}

// NewMembership returns voters whose replica and node IDs are 1 to voterCount.
func NewMembership(voterCount int) *raft.Membership {
	membership := &raft.Membership{NextID: raft.ReplicaID(voterCount + 1)}
	for id := 1; id <= voterCount; id++ {
		voter := raft.Member{ID: raft.ReplicaID(id), Node: ids.Node(id), Incarnation: 1, IsVoter: true}
		membership.Members = append(membership.Members, voter)
	}
	return membership
}

// AddReplica registers the replica on node 1 of a new group that starts at checkpoint.
func (f *Fixture) AddReplica(checkpoint *raft.Checkpoint) *group.Group {
	id := ids.MetadataGroup + ids.Group(len(f.Groups.ListGroups())+1)
	g, err := f.Groups.NewGroup(id, 1, func(host replica.Host) (*replica.Replica, error) {
		return replica.New(host, checkpoint.Membership.Members[0], checkpoint)
	})
	if err != nil {
		f.t.Fatalf("create group %d: %v", id, err)
	}
	f.Groups.RegisterGroup(g)
	g.RefreshGaps(nil)
	return g
}

// AddFollower registers an empty replica of a group with three voters.
func (f *Fixture) AddFollower() *group.Group {
	return f.AddReplica(replica.NewFirstCheckpoint(NewMembership(3)))
}

// AddLeader registers the only voter of a group, which has committed batchCount batches of one record.
func (f *Fixture) AddLeader(batchCount int) *group.Group {
	g := f.AddReplica(replica.NewFirstCheckpoint(NewMembership(1)))
	f.ElectReplica(g)
	for range batchCount {
		proposal := replica.Proposal{
			Batch: batch.Build(make([]batch.Record, 1)), Completer: replica.CompleterFunc(func(replica.Outcome) {}),
		}
		g.Propose(&proposal, new(g.Deduplicate(&proposal)))
	}
	f.SyncReplica(g)
	return g
}

// AddReplicaWithGap registers the only voter of a group, which lacks all of its recordCount records.
func (f *Fixture) AddReplicaWithGap(recordCount int) *group.Group {
	source := f.AddLeader(recordCount)
	f.Groups.UnregisterGroup(source)
	return f.AddReplica(&raft.Checkpoint{
		Index: source.GetCommitIndex(), TermStarts: source.GetTermStarts(), Membership: source.GetMembership(),
		State: source.EncodeState(),
	})
}

// ElectReplica makes the only voter of a group its leader.
func (f *Fixture) ElectReplica(g *group.Group) {
	for deadline := f.Context.Now() + time.Minute; !g.IsEstablishedLeader(); f.RunFor(process.TickInterval) {
		if f.Context.Now() > deadline {
			f.t.Fatalf("group %d has elected no leader", g.ID)
		}
		g.Tick(math.MaxInt)
		f.SyncReplica(g)
	}
}

// SyncReplica ends a batch of tasks, and makes the replica's WAL records durable.
func (f *Fixture) SyncReplica(g *group.Group) {
	g.FlushConsensus()
	f.host.syncedSequence++
	g.HandleWALSync(f.host.syncedSequence)
	g.UpdateLedTerm()
	g.ResolveWaiters()
	g.RefreshGaps(nil)
}
