package test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/backup"
	"pacelog/internal/controller"
	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

func createBackup(t testing.TB, c *testcluster.Cluster, directory string) (summary backup.Summary) {
	t.Helper()
	output := c.MustRun("", "backup", "create", directory, "--json", "--timeout", testcluster.Timeout.String())
	require.NoError(t, json.Unmarshal([]byte(output), &summary))
	return summary
}

func restoreBackup(c *testcluster.Cluster, directory string, flags ...string) string {
	return c.MustRun("", append([]string{"backup", "restore", directory, "--timeout", testcluster.Timeout.String()}, flags...)...)
}

func getLogEnds(c *testcluster.Cluster, topic string) map[int32]int64 {
	admin, ends := kadm.NewClient(c.NewKafkaClient()), map[int32]int64{}
	c.WaitUntil("the log ends are known", func(ctx context.Context) error {
		listed, err := admin.ListEndOffsets(ctx, topic)
		if err != nil {
			return err
		}
		listed.Each(func(end kadm.ListedOffset) { ends[end.Partition] = end.Offset })
		return listed.Error()
	})
	delete(ends, -1) // from an attempt at which the topic was unknown
	return ends
}

// readRecordsUntil returns every field of the records below ends, by partition and offset.
func readRecordsUntil(t *testing.T, c *testcluster.Cluster, topic string, ends map[int32]int64) map[[2]int64]string {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	client, records, remaining := c.NewKafkaClient(kgo.ConsumeTopics(topic)), map[[2]int64]string{}, maps.Clone(ends)
	defer client.PauseFetchTopics(topic)
	for len(remaining) > 0 {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		fetches.EachRecord(func(r *kgo.Record) {
			if r.Offset < ends[r.Partition] {
				records[[2]int64{int64(r.Partition), r.Offset}] = fmt.Sprintf("%s %s %v %d", r.Key, r.Value, r.Timestamp, r.ProducerID)
			}
			if r.Offset+1 >= ends[r.Partition] {
				delete(remaining, r.Partition)
			}
		})
	}
	return records
}

// startCommitting commits the log ends for a consumer group, until the returned function is called.
func startCommitting(t *testing.T, c *testcluster.Cluster, consumerGroup string) (stop func()) {
	admin := kadm.NewClient(c.NewKafkaClient())
	commitEnds := func(ctx context.Context) error {
		ends, err := admin.ListEndOffsets(ctx, operationsTopic)
		if err != nil || ends.Error() != nil {
			return fmt.Errorf("list the log ends: %w, %w", err, ends.Error())
		}
		return admin.CommitAllOffsets(ctx, consumerGroup, ends.Offsets())
	}
	c.WaitUntil("offsets are committed", commitEnds)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for ctx.Err() == nil {
			_ = commitEnds(ctx) // fails during an election
		}
	}()
	return cancel
}

func TestBackupUnderLoadRestoresIntoALargerCluster(t *testing.T) {
	t.Parallel()
	source, directory := startLoadedCluster(t, 3), t.TempDir()
	stopCommitting := startCommitting(t, source.Cluster, "billing")
	first := createBackup(t, source.Cluster, directory)
	minEnds := getLogEnds(source.Cluster, operationsTopic)
	source.Kill(2)
	second := createBackup(t, source.Cluster, directory)
	require.Greater(t, second.SizeBytes-second.CopiedBytes, first.SizeBytes*9/10, "the second backup keeps the first one's records")
	source.Restart(2)
	stopCommitting()
	source.WaitUntilHealthy()
	source.finishLoad()

	target := testcluster.Start(t, testcluster.Options{NodeCount: 4, RackCount: 3})
	require.Contains(t, restoreBackup(target, directory), "Restored")
	target.Wipe(1) // The command has waited for every replica.
	ends := getLogEnds(target, operationsTopic)
	var committed kadm.OffsetResponses
	admin := kadm.NewClient(target.NewKafkaClient())
	target.WaitUntil("the committed offsets are loaded", func(ctx context.Context) (err error) {
		committed, err = admin.FetchOffsets(ctx, "billing")
		return err
	})
	require.Len(t, ends, operationsGroupCount)
	for partition, end := range ends {
		require.GreaterOrEqual(t, end, minEnds[partition])
		require.Positive(t, committed[operationsTopic][partition].At)
		require.LessOrEqual(t, committed[operationsTopic][partition].At, end)
	}
	restored := readRecordsUntil(t, target, operationsTopic, ends)
	require.True(t, maps.Equal(readRecordsUntil(t, source.Cluster, operationsTopic, ends), restored))

	appended, err := target.NewKafkaClient().ProduceSync(t.Context(), &kgo.Record{Topic: operationsTopic}).First()
	require.NoError(t, err)
	require.Equal(t, ends[appended.Partition], appended.Offset)
	for _, record := range restored {
		require.False(t, strings.HasSuffix(record, fmt.Sprint(" ", appended.ProducerID)), "a producer ID was issued twice")
	}
	target.Restart(1)
	target.RequireEqualReplicas()
}

// appendAsDevices sends the same append of each device, and requires that it has the device's number as its offset.
func appendAsDevices(caller httpCaller, deviceCount int, expectsDuplicates bool) {
	for device := range deviceCount {
		reply := caller.sendUntilAnswered(1, fmt.Sprintf("POST events/records?producer=truck-%d&sequence=7", device), "reading", "")
		require.Equal(caller.t, int64(device), reply.Offset)
		require.True(caller.t, reply.IsDuplicate || !expectsDuplicates)
	}
}

// evictDevices fills the new topic "events" with producers, most of which are then in files.
func evictDevices(caller httpCaller, deviceCount int) {
	c := caller.cluster
	c.MustRun("", "cluster", "config", "producers.max.per.group=4")
	c.CreateTopic(api.CreateTopicRequest{Name: "events", ReplicaCount: 3})
	appendAsDevices(caller, deviceCount, false)
	for _, member := range c.Nodes {
		c.WaitUntil("producers are evicted", func(context.Context) error {
			if paths, _ := filepath.Glob(filepath.Join(member.GetDataDirectory(), "data-*", "groups", "*", "*.run")); len(paths) == 0 {
				return os.ErrNotExist
			}
			return nil
		})
	}
}

func TestBackupRestoresUsersAndProducersIntoOneNode(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{UseTLS: true}), t.TempDir()
	login := api.Login{Name: "device", Password: "device password"}
	require.NoError(t, source.GetClient().CreateUser(t.Context(), login))
	require.NoError(t, source.GetClient().AddACL(t.Context(), api.ACL{User: login.Name, Right: controller.Admin, TopicPrefix: "events"}))
	caller := newHTTPCaller(t, source)
	caller.user, caller.password = login.Name, login.Password
	evictDevices(caller, 40)
	_, err := source.GetClient().WithBasicAuth(login.Name, login.Password).GetBackupCatalog(t.Context())
	require.ErrorContains(t, err, "admin right on the empty prefix")
	createBackup(t, source, directory)
	require.Contains(t, source.Run("", "backup", "restore", directory, "--credentials", "keep").Stderr, "has or had topics")

	target := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1, UseTLS: true})
	require.Contains(t, target.Run("", "backup", "restore", directory, "--credentials", "keep").Stderr, "choose another count with --replicas")
	paths, err := filepath.Glob(filepath.Join(directory, "groups", "2", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(paths[0], paths[0]+".moved"))
	require.Contains(t, target.Run("", "backup", "restore", directory, "--replicas", "1", "--credentials", "keep").Stderr, paths[0]+" is missing (group events:0)")
	require.NotContains(t, target.MustRun("", "topic", "list"), "events")
	require.NoError(t, os.Rename(paths[0]+".moved", paths[0]))

	restoreBackup(target, directory, "--replicas", "1", "--credentials", "keep")
	target.Restart(1)
	target.WaitUntilHealthy()
	caller.cluster, caller.client = target, target.HTTPClient
	appendAsDevices(caller, 40, true)
	require.Regexp(t, `producers.max.per.group\s+4\s`, target.MustRun("", "cluster", "config"))
	require.Contains(t, restoreBackup(target, directory, "--credentials", "keep"), "Nothing was changed")
	require.Contains(t, target.Run("", "backup", "create", directory).Stderr, "holds a backup of cluster")
	target.CreateTopic(api.CreateTopicRequest{Name: "added"})
}

func TestIncrementalBackupDoesNotBringADeletedKeyBack(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1}), t.TempDir()
	source.CreateTopic(api.CreateTopicRequest{Name: "state", Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"}})
	producer := source.NewKafkaClient(kgo.DefaultProduceTopic("state"))
	require.NoError(t, producer.ProduceSync(t.Context(), kgo.KeyStringRecord("deleted", "old")).FirstErr())
	createBackup(t, source, directory)
	require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Key: []byte("deleted")}, kgo.KeyStringRecord("kept", "new")).FirstErr())
	source.MustRun("", "topic", "compact", "state", "--retain", "0", "--force")
	ends := map[int32]int64{0: 3}
	source.WaitUntil("the tombstone is purged", func(context.Context) error {
		if records := readRecordsUntil(t, source, "state", ends); len(records) != 1 {
			return fmt.Errorf("records %v", records)
		}
		return nil
	})
	createBackup(t, source, directory)

	target := testcluster.Start(t, testcluster.Options{})
	restoreBackup(target, directory)
	require.Equal(t, readRecordsUntil(t, source, "state", ends), readRecordsUntil(t, target, "state", ends))
}

// limitedTransport fails every change after the first remainingCount.
type limitedTransport struct{ remainingCount atomic.Int64 }

func (l *limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet && l.remainingCount.Add(-1) < 0 {
		return nil, context.Canceled
	}
	request.Close = true // the nodes restart
	return http.DefaultTransport.RoundTrip(request)
}

type discardedProgress struct{}

func (discardedProgress) StartPhase(string, int64) {}
func (discardedProgress) AddBytes(int64)           {}

// Each attempt gets one request further than the last, and then all nodes are killed.
func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	evictDevices(newHTTPCaller(t, source), 20)
	createBackup(t, source, directory)
	opened, err := backup.Open(directory)
	require.NoError(t, err)
	defer opened.Close()

	target, transport := testcluster.Start(t, testcluster.Options{}), &limitedTransport{}
	httpClient := &http.Client{Transport: transport}
	cluster := &backup.Cluster{
		Client: api.NewClient(target.GetURL(1), httpClient), Timeout: testcluster.Timeout,
		Connect:     func(address string) (*api.Client, error) { return api.NewClient("http://"+address, httpClient), nil },
		IsTransient: func(error) bool { return transport.remainingCount.Load() >= 0 },
	}
	for requestCount := int64(1); ; requestCount++ {
		transport.remainingCount.Store(requestCount)
		_, err := opened.Restore(t.Context(), cluster, backup.RestoreOptions{}, discardedProgress{})
		if err == nil {
			break
		}
		require.ErrorIs(t, err, context.Canceled)
		if requestCount == 1 {
			require.Contains(t, target.Run("", "cluster", "status").Stdout, "restore has not finished")
		}
		target.Restart(1, 2, 3)
		target.WaitForLeader(controller.MetadataGroupName)
	}
	target.RequireEqualReplicas()
	target.Kill(target.WaitForLeader("events:0"))
	target.WaitForLeader("events:0")
	target.Restart(1)
	appendAsDevices(newHTTPCaller(t, target), 20, true)
}

func TestBackupBeforeAnUpgradeIsFinalized(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released version")
	}
	t.Parallel()
	link, directory := filepath.Join(t.TempDir(), "pacelog"), t.TempDir()
	require.NoError(t, os.Symlink(buildRelease(t, version.Cluster2), link))
	source := testcluster.Start(t, testcluster.Options{Command: []string{link, "serve"}})
	source.CreateTopic(api.CreateTopicRequest{Name: "events"})
	appendAsDevices(newHTTPCaller(t, source), 5, false)
	require.Contains(t, source.Run("", "backup", "create", directory).Stderr, "no admin endpoint")
	source.Terminate(1, 2, 3)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(testcluster.GetBinary(t), link))
	source.Restart(1, 2, 3)
	createBackup(t, source, directory)

	target := testcluster.Start(t, testcluster.Options{})
	restoreBackup(target, directory)
	appendAsDevices(newHTTPCaller(t, target), 5, true)
	require.Equal(t, strings.Repeat("reading\n", 5), target.MustRun("", "consume", "events"))
}
