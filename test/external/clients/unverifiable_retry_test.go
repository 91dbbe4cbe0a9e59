//go:build external

package clients_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/localcluster"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// A client has no outcome for its stored batch "removed", nor for "kept" if it pipelines. By the time of its retries, the
// first is outside the producer's five remembered batches and has been deleted, so the node cannot verify it, unless the client never
// reuses a sequence and the producer has skipped none since.
func TestUnverifiableRetryFailsWithoutADuplicate(t *testing.T) {
	t.Parallel()
	for name, client := range map[string]struct {
		start         startSender
		isPipelining  bool
		expectedError string
		// stopsProducer holds if the error is fatal, or if the client gives the same sequence to its next record.
		stopsProducer bool
		skipsSequence bool
	}{
		"java":                {startJavaSender, true, "ProducerFencedException", true, true},
		"librdkafka":          {startPythonSender, true, "UNKNOWN_PRODUCER_ID", true, true},
		"java without a skip": {startJavaSender, true, "", false, false},
		"franz":               {startFranzSender, true, "UNKNOWN_SERVER_ERROR", false, false},
		"sarama":              {startSaramaSender, false, "Unexpected (unknown?) server error", false, false},
		"kafka-python":        {startKafkaPythonSender, false, "UnknownError", true, false},
		"kafkajs":             {startKafkaJSSender, false, "unexpected error", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &sequenceTest{t: t, outcomes: map[string]error{}}
			s.Cluster = testcluster.Start(t, testcluster.Options{
				NodeCount: 1, RackCount: 1, ConfigureNode: func(node *localcluster.Node) { s.proxy.addNode(t, node) },
			})
			s.CreateTopic(api.CreateTopicRequest{Name: affectedTopic, GroupCount: 1, ReplicaCount: 1})
			direct := &history.Connection{Address: s.GetNode(1).KafkaAddress, Timeout: testcluster.Timeout}
			defer direct.Close()
			s.send = client.start(t, s.Cluster, s.recordOutcome)
			s.send(affectedTopic, "first")
			require.NoError(t, s.waitForOutcome("first"))
			producerID := s.readRecords(affectedTopic)[0].ProducerID

			resetSignal, unanswered := make(chan struct{}), []string{"removed"}
			s.proxy.resetSignal.Store(&resetSignal)
			if client.isPipelining {
				unanswered = append(unanswered, "kept")
			}
			for index, value := range unanswered {
				s.send(affectedTopic, value)
				s.waitForLogEnd(direct, int64(2+index))
			}
			const removedSequence, windowLength = 1, 5
			sendFiller := func(sequence int32) error {
				response, err := direct.Call(affectedPartition.NewProduceRequest(producerID, sequence, time.Minute, batch.Record{Value: []byte("filler")}))
				require.NoError(t, err)
				_, err = history.GetProducedOffset(response)
				return err
			}
			for sequence := int32(1 + len(unanswered)); sequence <= removedSequence+windowLength; sequence++ {
				require.NoError(t, sendFiller(sequence))
			}
			if gapSequence := int32(removedSequence + windowLength + 2); client.skipsSequence {
				require.Eventually(t, func() bool { return errors.Is(sendFiller(gapSequence), kerr.OutOfOrderSequenceNumber) }, testcluster.Timeout, 100*time.Millisecond)
				s.WaitUntil("the producer continues after the gap", func(context.Context) error { return sendFiller(gapSequence + 1) })
			}
			deleteRecordsBefore(t, direct, removedSequence+1)
			s.proxy.resetSignal.Store(nil)
			close(resetSignal)

			if client.expectedError == "" {
				require.NoError(t, s.waitForOutcome("removed"))
				require.NoError(t, s.waitForOutcome("kept"))
				require.Equal(t, 1, strings.Count(s.MustRun("", "consume", affectedTopic), "kept"))
				return
			}
			require.ErrorContains(t, s.waitForOutcome("removed"), client.expectedError)
			if client.isPipelining {
				_ = s.waitForOutcome("kept") // a failure is correct too
			}
			s.send(affectedTopic, "later")
			laterErr := s.waitForOutcome("later")
			require.Equal(t, client.stopsProducer, laterErr != nil, "the next send ends with %v", laterErr)
			expected := unanswered[1:]
			if !client.stopsProducer {
				expected = append(expected, "later")
			}
			stored := strings.ReplaceAll(s.MustRun("", "consume", affectedTopic), "filler", "")
			require.Equal(t, expected, strings.Fields(stored))
		})
	}
}

var affectedPartition = history.TopicPartition{Topic: affectedTopic}

func startKafkaPythonSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	return startProcessSender(t, exec.Command(cacheDirectory+"/python/bin/python", "kafka_python_producer.py", getBootstrap(cluster)), report)
}

func startKafkaJSSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	return startProcessSender(t, exec.Command("node", cacheDirectory+"/node/kafkajs_producer.js", getBootstrap(cluster)), report)
}

func (s *sequenceTest) waitForOutcome(value string) (outcome error) {
	s.WaitUntil("the send has an outcome", func(context.Context) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		var hasOutcome bool
		if outcome, hasOutcome = s.outcomes[value]; !hasOutcome {
			return fmt.Errorf("%q has none", value)
		}
		return nil
	})
	return outcome
}

func (s *sequenceTest) waitForLogEnd(connection *history.Connection, expected int64) {
	s.WaitUntil("the batch is stored", func(context.Context) error {
		page, err := connection.Fetch(affectedPartition, 0, 1<<20, false)
		if err == nil && page.LogEnd != expected {
			err = fmt.Errorf("the log ends at %d, expected %d", page.LogEnd, expected)
		}
		return err
	})
}

func deleteRecordsBefore(t *testing.T, connection *history.Connection, offset int64) {
	response, err := connection.Call(&kmsg.DeleteRecordsRequest{TimeoutMillis: 10_000, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: affectedTopic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}},
	}})
	require.NoError(t, err)
	require.NoError(t, kerr.ErrorForCode(response.(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode))
}
