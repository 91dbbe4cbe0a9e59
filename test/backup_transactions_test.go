package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/backup"
	"pacelog/test/testcluster"
)

const pipelineOutputCount = 4

// startPipeline copies each record of "input" to every partition of "output", in one transaction with its consumer offset.
func startPipeline(t *testing.T, c *testcluster.Cluster) (commitCount *atomic.Int64) {
	c.CreateTopic(api.CreateTopicRequest{Name: "input"})
	c.CreateTopic(api.CreateTopicRequest{Name: "output", GroupCount: pipelineOutputCount})
	feeder := c.NewKafkaClient(kgo.DefaultProduceTopic("input"))
	session, err := kgo.NewGroupTransactSession(append(feeder.Opts(),
		kgo.TransactionalID("pipeline"), kgo.TransactionTimeout(testcluster.Timeout), kgo.ConsumerGroup("pipeline"), kgo.ConsumeTopics("input"),
		kgo.DefaultProduceTopic("output"), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	commitCount = new(atomic.Int64)
	copyRecord := func() error {
		if err := feeder.ProduceSync(ctx, kgo.StringRecord("value")).FirstErr(); err != nil {
			return err
		}
		records := session.PollRecords(ctx, 1).Records()
		if err := session.Begin(); err != nil {
			return err
		}
		for partition := range int32(pipelineOutputCount * len(records)) {
			session.Produce(ctx, &kgo.Record{Partition: partition, Value: fmt.Append(nil, records[0].Offset)}, nil)
		}
		isCommitted, err := session.End(ctx, kgo.TryCommit)
		if isCommitted && len(records) > 0 {
			commitCount.Add(1)
		}
		return err
	}
	var worker sync.WaitGroup
	worker.Go(func() {
		for ctx.Err() == nil {
			if err := copyRecord(); err != nil && ctx.Err() == nil {
				t.Errorf("the pipeline failed: %v", err)
				return
			}
		}
	})
	t.Cleanup(func() { cancel(); worker.Wait(); session.Close() })
	return commitCount
}

// interleavingTransport takes snapshots one at a time, and lets the pipeline commit after each.
type interleavingTransport struct {
	commitCount *atomic.Int64
	mutex       sync.Mutex
}

func (i *interleavingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/snapshot") {
		return http.DefaultTransport.RoundTrip(request)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	response, err := http.DefaultTransport.RoundTrip(request)
	// The second commit follows the markers of the first. During a hold, neither happens.
	expectedCount := i.commitCount.Load() + 2
	for deadline := time.Now().Add(50 * time.Millisecond); i.commitCount.Load() < expectedCount && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return response, err
}

func newInterleavedCluster(c *testcluster.Cluster, transport *interleavingTransport) *backup.Cluster {
	client := api.NewClient(c.GetURL(1), &http.Client{Transport: transport})
	return &backup.Cluster{
		Client: client, Connect: func(string) (*api.Client, error) { return client, nil }, Timeout: testcluster.Timeout,
		IsTransient: func(err error) bool {
			refusal, isRefusal := errors.AsType[*api.Error](err)
			return isRefusal && refusal.Code == api.CodeUnavailable
		},
	}
}

func waitForCommits(c *testcluster.Cluster, commitCount *atomic.Int64) (count int64) {
	expectedCount := commitCount.Load() + 2
	c.WaitUntil("the pipeline commits", func(context.Context) error {
		if count = commitCount.Load(); count < expectedCount {
			return fmt.Errorf("it has committed %d transactions, expected %d", count, expectedCount)
		}
		return nil
	})
	return count
}

// committingProgress makes sure that a transaction commits during each pass of a backup.
type committingProgress struct {
	discardedProgress
	commit func()
}

func (p committingProgress) StartPhase(string, int64) { p.commit() }

func TestBackupRestoresWholeTransactionsWithTheirConsumerOffsets(t *testing.T) {
	if testing.Short() {
		t.Skip("delays each snapshot")
	}
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	commitCount := startPipeline(t, source)
	acknowledgedCount := waitForCommits(source, commitCount)
	_, err := backup.Create(t.Context(), newInterleavedCluster(source, &interleavingTransport{commitCount: commitCount}), directory,
		backup.CreateOptions{}, committingProgress{commit: func() { waitForCommits(source, commitCount) }})
	require.NoError(t, err)
	source.MustRun("", "backup", "verify", directory)

	target := testcluster.Start(t, singleNode)
	restoreBackup(target, directory)
	var offset int64
	admin := kadm.NewClient(target.NewKafkaClient())
	target.WaitUntil("the open transaction is aborted", func(ctx context.Context) error {
		offsets, err := admin.FetchOffsets(kadm.RequireStable(ctx), "pipeline")
		committed, _ := offsets.Lookup("input", 0)
		offset = committed.At
		return errors.Join(err, offsets.Error())
	})
	require.GreaterOrEqual(t, offset, acknowledgedCount)
	require.LessOrEqual(t, offset, getLogEnds(target, "input")[0], "the consumer must skip no new record")
	var expected strings.Builder
	for inputOffset := range offset {
		fmt.Fprintln(&expected, inputOffset)
	}
	for partition := range pipelineOutputCount {
		require.Equal(t, expected.String(), target.MustRun("", "consume", "output", "--group", fmt.Sprint(partition)), "partition %d", partition)
	}
}
