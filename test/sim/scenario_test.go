package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

const (
	topicName           = "events"
	dataGroup ids.Group = 2
	// tailExpiry is long enough for a leader to drop committed entries that only an absent follower lacks.
	tailExpiry = 2 * time.Second
)

// scenario is a scripted run on a topic with one group. All checks of a random run stay in effect.
type scenario struct {
	*cluster
	t         *testing.T
	leader    *server // the first
	followers []*server
}

// runScenario runs script, and then requires convergence. The script leaves all servers running and connected.
func runScenario(t *testing.T, nodeCount, replicaCount int, script func(*scenario)) {
	t.Helper()
	var trace bytes.Buffer
	s := &scenario{cluster: newCluster(rand.New(rand.NewPCG(1, 0)), newPlainProfile(nodeCount), &trace), t: t}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(trace.String())
		}
	})
	violation := s.catchViolation(func() {
		s.initialize()
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{
			Name: topicName, GroupCount: 1, ReplicaCount: replicaCount, Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"},
		}})
		s.leader = s.awaitLeader()
		for _, id := range s.catalog.Groups[dataGroup].Voters {
			if id != s.leader.config.ID {
				s.followers = append(s.followers, s.getServer(id))
			}
		}
		s.scheduler.RunFor(tailExpiry)
		script(s)
		s.network.shouldDrop = nil
		s.awaitConvergence()
		s.checkDurableCopies()
	})
	if violation != nil {
		t.Fatal(violation)
	}
}

func (s *scenario) execute(command controller.Command) {
	running := s.servers[slices.IndexFunc(s.servers, func(candidate *server) bool { return candidate.process != nil })]
	s.awaitCall("a command", func(done func(error)) { running.process.node.Execute(command, commandTimeout, done) })
}

func (s *scenario) getDataModel() *groupModel { return s.getModel(dataGroup) }

func (s *scenario) awaitLeader() (leader *server) {
	s.waitUntil("a leader", time.Minute, func() bool {
		for _, candidate := range s.servers {
			if r := candidate.getReplica(dataGroup); r != nil && r.IsEstablishedLeader() {
				leader = candidate
			}
		}
		return leader != nil
	})
	return leader
}

// sendRecord sends one record to target, once. An empty value is a tombstone.
func (s *scenario) sendRecord(target *server, key, value string) *appendModel {
	p := s.addProducer(plainProducer, dataGroup)
	p.target = target.process
	record := batch.Record{Key: []byte(key)}
	if value != "" {
		record.Value = []byte(value)
	}
	return p.produce([]batch.Record{record})
}

// appendKeys appends one record per key, and returns as soon as the last is acknowledged.
func (s *scenario) appendKeys(target *server, keys ...string) {
	for _, key := range keys {
		s.awaitAcknowledgement(s.sendRecord(target, key, "value"))
	}
}

func (s *scenario) awaitAcknowledgement(sent *appendModel) {
	if !s.scheduler.RunUntil(func() bool { return sent.offset >= 0 && s.getDataModel().visibleOffset > sent.offset }, 10*time.Second) {
		s.fail(checkConvergence, "%v is not acknowledged", sent)
	}
}

// restartAndRejoin starts a server once the leader's tail has expired, and waits for its checkpoint.
func (s *scenario) restartAndRejoin(returning *server) *replica.Replica {
	s.scheduler.RunFor(tailExpiry)
	returning.start()
	s.waitUntil("a rejoin", 10*time.Second, func() bool {
		return returning.getReplica(dataGroup).GetCommitIndex() == s.getDataModel().commitIndex
	})
	s.scheduler.RunFor(100 * time.Millisecond)
	return returning.getReplica(dataGroup)
}

// createGap makes a follower miss one record per key. The gap lasts while backfill is blocked.
func (s *scenario) createGap(follower *server, keys ...string) {
	s.scheduler.RunFor(tailExpiry) // saves the follower's commit index
	follower.cutPower()
	s.appendKeys(s.leader, keys...)
	if gaps := s.restartAndRejoin(follower).GetGaps(); len(gaps) == 0 {
		s.t.Fatalf("node %d has no gap after it missed %v", follower.config.ID, keys)
	}
}

func (s *scenario) blockBackfill() { s.network.shouldDrop = isBulkFrame }

// compactEverything returns once the leader's segments are compacted through the log end.
func (s *scenario) compactEverything() {
	s.awaitCall("compaction", func(done func(error)) { s.leader.process.node.CompactGroup(dataGroup, 0, done) })
	s.waitUntil("compacted segments", time.Minute, func() bool {
		return s.leader.getReplica(dataGroup).GetCoverage().CompactedThrough == s.getDataModel().getNextOffset()
	})
}

func (s *scenario) isLeader(candidate *server) bool {
	return candidate.getReplica(dataGroup).GetRole() == raft.Leader
}
