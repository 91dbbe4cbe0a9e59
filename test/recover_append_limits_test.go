package test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

func TestDisplacedRecordWithoutRoomForItsOriginIsAppended(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun("first\n", "produce", "t")
	c.RequireEqualReplicas()
	value := strings.Repeat("v", batch.MaxBytes-batch.HeaderBytes-20)
	directory := recoverWithoutAppends(t, c, func() {
		client := c.NewKafkaClient(kgo.DefaultProduceTopic("t"), kgo.ProducerBatchMaxBytes(2*batch.MaxBytes))
		require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord(value)).FirstErr())
	})
	requireAppendedCount(t, c, 1, directory, "--group-id", "2")
	requireAppendedCount(t, c, 0, directory, "--group-id", "2")
	require.True(t, c.MustRun("", "consume", "t") == "first\n"+value+"\n")
}

// sendIdempotent appends one batch with a fixed timestamp to t:0, as its producer would in each attempt.
func sendIdempotent(c *testcluster.Cluster, producerID int64, sequence uint32, value string) {
	data := batch.Build([]batch.Record{{Key: []byte("key"), Value: []byte(value), Timestamp: 1}})
	binary.BigEndian.PutUint64(data[43:], uint64(producerID))
	binary.BigEndian.PutUint16(data[51:], 0)
	binary.BigEndian.PutUint32(data[53:], sequence)
	binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
	client := c.NewKafkaClient()
	c.WaitUntil("the batch is acknowledged", func(ctx context.Context) error {
		metadata, err := kadm.NewClient(client).Metadata(ctx, "t")
		if err != nil {
			return err
		}
		topic, request := metadata.Topics["t"], kmsg.NewPtrProduceRequest()
		request.Topics = []kmsg.ProduceRequestTopic{{Topic: "t", TopicID: topic.ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: data}}}}
		response, err := request.RequestWith(ctx, client.Broker(int(topic.Partitions[0].Leader)))
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	})
}

func createProducerIDs(t *testing.T, c *testcluster.Cluster) (producerIDs [2]int64) {
	for index := range producerIDs {
		var err error
		producerIDs[index], _, err = c.NewKafkaClient().ProducerID(t.Context())
		require.NoError(t, err)
	}
	return producerIDs
}

func TestDisplacedBatchThatItsProducerHasSentAgainIsSkipped(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun("first\n", "produce", "t")
	producerIDs := createProducerIDs(t, c)
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		sendIdempotent(c, producerIDs[0], 0, "resent")
		sendIdempotent(c, producerIDs[1], 0, "lost")
	})
	sendIdempotent(c, producerIDs[1], 0, "reused sequence")
	sendIdempotent(c, producerIDs[0], 0, "resent")
	requireAppendedCount(t, c, 1, directory, "--group-id", "2")
	require.Equal(t, "first\nreused sequence\nresent\nlost\n", c.MustRun("", "consume", "t"))
}

func TestResentValueStaysTheLatestAfterAnOlderDisplacedOneIsAppended(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "topic", "create", "t", "--policy", "compact")
	c.MustRun("first\n", "produce", "t", "--key", "key")
	producerID, _, err := c.NewKafkaClient().ProducerID(t.Context())
	require.NoError(t, err)
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		c.MustRun("older\n", "produce", "t", "--key", "key")
		sendIdempotent(c, producerID, 0, "newer")
	})
	sendIdempotent(c, producerID, 0, "newer")
	for _, expectedCount := range []int{2, 0} {
		requireAppendedCount(t, c, expectedCount, directory, "--group-id", "2", "--replace-values")
		require.Equal(t, "first\nnewer\nolder\nnewer\n", c.MustRun("", "consume", "t"))
	}
}

func TestResendsInAnotherOrderKeepTheLatestValueOfTheLog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("", "topic", "create", "t", "--policy", "compact")
	c.MustRun("first\n", "produce", "t", "--key", "key")
	producerIDs := createProducerIDs(t, c)
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		sendIdempotent(c, producerIDs[0], 0, "a")
		sendIdempotent(c, producerIDs[1], 0, "b")
	})
	sendIdempotent(c, producerIDs[1], 0, "b")
	sendIdempotent(c, producerIDs[0], 0, "a")
	requireAppendedCount(t, c, 0, directory, "--group-id", "2", "--replace-values")
	require.Equal(t, "first\nb\na\n", c.MustRun("", "consume", "t"))
}

func TestDisplacedAppendThatItsNamedProducerHasSentAgainIsSkipped(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun("first\n", "produce", "t")
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		sendNamed(c, "p", 0, "resent")
		sendNamed(c, "p", 1, "equal")
	})
	sendNamed(c, "p", 0, "resent")
	sendNamed(c, "p", 2, "equal")
	sendNamed(c, "q", 1, "equal")
	c.MustRun("", "group", "append-displaced", "t:0", directory, "--group-id", "2")
	output := c.MustRun("", "consume", "t")
	require.Equal(t, 3, strings.Count(output, "equal"))
	var err error
	if strings.Count(output, "resent") > 1 {
		err = errors.New("the retry is duplicated")
	}
	expectedtest.RequireFailure(t, err, "is duplicated")
}

// The log and the directory are the same if the producer has sent two equal records, of which the recovery has lost the first.
func TestDisplacedRetryOfAProducerWithoutIdempotenceIsSkipped(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun("first\n", "produce", "t")
	c.RequireEqualReplicas()
	sendRecord := func() {
		record := &kgo.Record{Topic: "t", Key: []byte("key"), Value: []byte("resent"), Timestamp: time.Now().Truncate(time.Hour)}
		require.NoError(t, c.NewKafkaClient(kgo.DisableIdempotentWrite()).ProduceSync(t.Context(), record).FirstErr())
	}
	directory := recoverWithoutAppends(t, c, sendRecord)
	c.MustRun("other\n", "produce", "t")
	sendRecord()
	c.MustRun("", "group", "append-displaced", "t:0", directory, "--group-id", "2", "--replace-values")
	var err error
	if strings.Count(c.MustRun("", "consume", "t"), "resent") > 1 {
		err = errors.New("the retry is duplicated")
	}
	expectedtest.RequireFailure(t, err, "is duplicated")
}

func TestDisplacedTransactionIsAppendedOnlyIfItHasCommitted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	client := newTransactionalClient(c, "id", "t", kgo.TransactionTimeout(15*time.Minute))
	runTransaction(t, client, kgo.TryCommit, "k=first")
	waitForOutput(c, "first\n", "consume", "t")
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() {
		c.MustRun("plain\n", "produce", "t")
		runTransaction(t, client, kgo.TryAbort, "k=aborted")
		runTransaction(t, client, kgo.TryCommit, "k=committed")
		writeTransaction(t, client, "k=open")
	})
	c.MustRun("", "group", "append-displaced", "t:0", directory, "--group-id", "2")
	var err error
	if output := c.MustRun("", "consume", "t"); output != "first\nplain\ncommitted\n" {
		require.Equal(t, "first\nplain\n", output)
		err = errors.New("the committed record is omitted")
	}
	expectedtest.RequireFailure(t, err, "is omitted")
}

// sendNamed appends value to t:0 over HTTP.
func sendNamed(c *testcluster.Cluster, producer string, sequence int, value string) {
	query := url.Values{"partition": {"0"}, "producer": {producer}, "sequence": {fmt.Sprint(sequence)}}
	c.WaitUntil("the append is acknowledged", func(ctx context.Context) error {
		_, err := c.GetClient().AppendRecords(ctx, "t", query, []api.Record{{KeyValue: api.KeyValue{Key: []byte("key"), Value: []byte(value)}, TimestampMillis: -1}})
		return err
	})
}

func TestDisplacedRecordIsAppendedBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun("first\n", "produce", "t")
	c.RequireEqualReplicas()
	directory := recoverWithoutAppends(t, c, func() { c.MustRun("lost\n", "produce", "t") })
	writeTransaction(t, c.NewKafkaClient(kgo.TransactionalID("id"), kgo.DefaultProduceTopic("t"), kgo.TransactionTimeout(time.Hour)), "k=open")
	requireAppendedCount(t, c, 1, directory, "--group-id", "2")
}
