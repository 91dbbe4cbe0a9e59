package node

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport/transporttest"
)

const dataGroup ids.Group = 2

// soleNode is a cluster of one node in virtual time. The simulator cannot run recoveries, because they
// rewrite the history that it checks.
type soleNode struct {
	*Node
	t           *testing.T
	scheduler   *looptest.Scheduler
	processLoop *looptest.Loop
	files       *memfs.FS
	startCount  uint64
}

func newSoleNode(t *testing.T) *soleNode {
	s := &soleNode{t: t, scheduler: looptest.NewScheduler(), files: memfs.New(1)}
	s.startProcess()
	s.awaitCall(func(done func(error)) { s.InitCluster(time.Minute, done) })
	s.createTopic("events")
	return s
}

func (s *soleNode) startProcess() {
	s.openNode()
	s.scheduler.RunFor(time.Second)
}

// openNode replays the WAL, and runs no task.
func (s *soleNode) openNode() {
	s.startCount++
	s.processLoop = s.scheduler.NewLoop()
	var err error
	s.Node, err = Open(Config{ID: 1, Rack: "rack", DataDirectory: "/", MemoryLimitBytes: 64 << 20}, Environment{
		Loop: s.processLoop, FS: s.files, Network: transporttest.EmptyNetwork{}, Random: rand.New(rand.NewPCG(s.startCount, 0)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
}

func (s *soleNode) cutPower() {
	s.processLoop.Kill()
	s.files.PowerCycle()
}

func (s *soleNode) awaitCall(start func(done func(error))) {
	s.t.Helper()
	isDone := false
	start(func(err error) {
		require.NoError(s.t, err)
		isDone = true
	})
	require.True(s.t, s.scheduler.RunUntil(func() bool { return isDone }, time.Minute))
}

func (s *soleNode) createTopic(name string) {
	s.awaitCall(func(done func(error)) {
		s.Execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: 1, ReplicaCount: 1}}, time.Minute, done)
	})
	s.scheduler.RunFor(time.Second)
}

func (s *soleNode) appendValues(values ...string) {
	s.t.Helper()
	for _, value := range values {
		s.awaitCall(func(done func(error)) {
			data := batch.Build([]batch.Record{{Value: []byte(value)}})
			s.Append(&AppendRequest{Group: dataGroup, Batch: data, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) }})
		})
	}
}

// syncSegments makes the records durable in the store, and removes them from memory.
func (s *soleNode) syncSegments() {
	s.process.Loop.Post(func() {
		for _, g := range s.groups.ListGroups() {
			s.flusher.SyncEverything(g)
		}
	})
	s.scheduler.RunFor(time.Second)
}

func (s *soleNode) readValues() []string { return readValues(s.t, s.Node, Linearizable, s.awaitCall) }

func readValues(t *testing.T, n *Node, consistency Consistency, awaitCall func(func(done func(error)))) (values []string) {
	t.Helper()
	for part := (GroupRead{Position: Position{LogEnd: 1}}); part.NextOffset < part.Position.LogEnd; {
		request := &ReadRequest{Consistency: consistency, MaxBytes: 1 << 20, Groups: []GroupRead{{Group: dataGroup, Offset: part.NextOffset, MaxBytes: 1 << 20, Term: NoTerm}}}
		awaitCall(func(done func(error)) {
			request.Done = func() { done(request.Groups[0].Err) }
			n.Read(request)
		})
		part = request.Groups[0]
		for data := range batch.Split(bytes.Join(part.Chunks, nil)) {
			require.NoError(t, data.VisitRecords(func(record *batch.Record) bool {
				values = append(values, string(record.Value))
				return true
			}))
		}
	}
	return values
}
