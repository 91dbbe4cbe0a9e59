package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node"
)

// appendBatch appends one batch with a compressible value per key.
func (s *scenario) appendBatch(keys ...string) *appendModel {
	var records []batch.Record
	for _, key := range keys {
		records = append(records, batch.Record{Key: []byte(key), Value: make([]byte, 1000)})
	}
	p := s.addProducer(plainProducer, dataGroup)
	p.target = s.leader.process
	sent := p.produce(records)
	s.awaitAcknowledgement(sent)
	return sent
}

func TestMaxTimestampAfterADeletionInsideABatch(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		sent := s.appendBatch("a", "b")
		s.appendBatch("c", "d")
		s.getDataModel().maxLogStart = 3
		s.awaitCall("the deletion", func(done func(error)) { s.leader.process.node.DeleteRecords(dataGroup, 3, 0, done) })
		answerCount := s.counts["linearizable read"]
		for range 2 { // from memory, then from segments
			lookup := &node.Lookup{Group: dataGroup, Kind: node.LookupMaxTimestamp, Consistency: node.Linearizable, Term: node.NoTerm}
			s.startLookup(s.leader.process, sent.producer, lookup)
			s.scheduler.RunFor(time.Second)
			s.compactEverything()
		}
		require.Equal(t, answerCount+2, s.counts["linearizable read"])
	})
}

func TestCompactionDoesNotGrowACompressedBatch(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		for codec := range batch.CodecCount {
			sent := s.appendBatch("replaced", fmt.Sprint("a", codec), fmt.Sprint("b", codec))
			require.Equal(t, codec > 0, sent.data.IsCompressed())
		}
		s.appendKeys(s.leader, "replaced")
		s.compactEverything() // the check of convergence reads every replica
	})
}

func TestReadOfACompactedLogEnd(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "kept")
		s.awaitAcknowledgement(s.sendRecord(s.leader, "deleted", ""))
		s.compactEverything()
		s.waitUntil("the purge", time.Minute, func() bool { return s.leader.getReplica(dataGroup).GetCoverage().PurgedThrough == 2 })
		s.startRead(s.leader.process, &node.ReadRequest{
			Groups:      []node.GroupRead{{Group: dataGroup, Offset: 1, MaxBytes: 1, Term: node.NoTerm}},
			Consistency: node.Linearizable, MinBytes: 1, MaxBytes: 1, MaxWait: time.Second, WaitAtCompactedEnd: true,
		}, func() {})
		s.scheduler.RunFor(2 * time.Second)
		require.EqualValues(t, 1, s.counts["read of a compacted log end"])
		s.appendKeys(s.leader, "new")
		require.Len(t, s.readGroup(s.leader, dataGroup, 1, node.Linearizable).Chunks, 1)
	})
}
