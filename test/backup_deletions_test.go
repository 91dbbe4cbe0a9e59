package test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/backup"
	"pacelog/test/testcluster"
)

// purgingConsumer appends a record to "shuffle", commits the offset after it, and deletes all records below that.
type purgingConsumer struct {
	t        *testing.T
	client   *kgo.Client
	deletion chan error // nil unless a deletion is in flight
}

// waitForDeletion reports whether no deletion is in flight any more.
func (p *purgingConsumer) waitForDeletion(timeout time.Duration) bool {
	if p.deletion != nil {
		select {
		case err := <-p.deletion:
			require.NoError(p.t, err)
			p.deletion = nil
		case <-time.After(timeout):
		}
	}
	return p.deletion == nil
}

func (p *purgingConsumer) processRecord() {
	if !p.waitForDeletion(time.Millisecond) {
		return
	}
	ctx, admin := p.t.Context(), kadm.NewClient(p.client)
	record, err := p.client.ProduceSync(ctx, &kgo.Record{Topic: "shuffle"}).First()
	require.NoError(p.t, err)
	// A restored group serves an offset below the log start as the log start, so the metadata repeats it.
	offsets := kadm.Offsets{"shuffle": {0: {Topic: "shuffle", At: record.Offset + 1, LeaderEpoch: -1, Metadata: strconv.FormatInt(record.Offset+1, 10)}}}
	require.NoError(p.t, admin.CommitAllOffsets(ctx, "application", offsets))
	deletion := make(chan error, 1)
	go func() {
		responses, err := admin.DeleteRecords(ctx, offsets)
		deletion <- errors.Join(err, responses.Error())
	}()
	p.deletion = deletion
	p.waitForDeletion(500 * time.Millisecond) // The backup may be holding it.
}

// RoundTrip processes a record before each batch of snapshots. With one node, those requests are sequential.
func (p *purgingConsumer) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/backup/snapshots") {
		p.processRecord()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestBackupKeepsRecordsThatAreDeletedAfterItsConsumerOffsets(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, singleNode), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "shuffle", GroupCount: 1})
	consumer := &purgingConsumer{t: t, client: source.NewKafkaClient(kgo.RequestTimeoutOverhead(testcluster.Timeout))}
	consumer.processRecord()
	cluster := newInterleavedCluster(source, nil)
	cluster.Client = api.NewClient(source.GetURL(1), &http.Client{Transport: consumer})
	cluster.Connect = func(string) (*api.Client, error) { return cluster.Client, nil }
	// The consumer purges before the copy of the consumer offsets and before that of the topic, in every pass,
	// so the backup ends only if it holds DeleteRecords.
	_, err := backup.Create(t.Context(), cluster, directory, backup.CreateOptions{}, committingProgress{commit: consumer.processRecord})
	require.NoError(t, err)
	require.True(t, consumer.waitForDeletion(testcluster.Timeout), "the hold of DeleteRecords has not ended")

	target := testcluster.Start(t, singleNode)
	restoreBackup(target, directory)
	admin := kadm.NewClient(target.NewKafkaClient())
	var committed kadm.OffsetResponse
	var logStart kadm.ListedOffset
	target.WaitUntil("the offsets are served", func(ctx context.Context) error {
		offsets, fetchErr := admin.FetchOffsets(ctx, "application")
		starts, listErr := admin.ListStartOffsets(ctx, "shuffle")
		committed, _ = offsets.Lookup("shuffle", 0)
		logStart, _ = starts.Lookup("shuffle", 0)
		return errors.Join(fetchErr, listErr, offsets.Error(), starts.Error())
	})
	savedOffset, err := strconv.ParseInt(committed.Metadata, 10, 64)
	require.NoError(t, err)
	require.LessOrEqual(t, logStart.Offset, savedOffset, "the log start must not exceed the backup's consumer offset")
}
