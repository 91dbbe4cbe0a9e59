package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// securedCluster has TLS, and a topic "telemetry" with one partition.
type securedCluster struct {
	*testcluster.Cluster
	t *testing.T
	// userTLS trusts the cluster and presents no certificate.
	userTLS *tls.Config
}

func startSecuredCluster(t *testing.T, options testcluster.Options) securedCluster {
	options.UseTLS = true
	cluster := testcluster.Start(t, options)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry", GroupCount: 1})
	userTLS, err := auth.LoadClientConfig(cluster.CertificateDirectory)
	require.NoError(t, err)
	return securedCluster{cluster, t, userTLS}
}

func getTestPassword(user string) string { return "s3cret-of-" + user }

// newCaller returns a client that uses HTTP/2 and keeps its connections.
func (c securedCluster) newCaller(user string) httpCaller {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.userTLS.Clone(), ForceAttemptHTTP2: true}}
	c.t.Cleanup(client.CloseIdleConnections)
	return httpCaller{c.t, c.Cluster, client, user, getTestPassword(user)}
}

// createUser returns once every node knows the user and the rights on the prefix "tele".
func (c securedCluster) createUser(user string, rights ...auth.Right) httpCaller {
	require.NoError(c.t, c.GetClient().CreateUser(c.t.Context(), api.Login{Name: user, Password: getTestPassword(user)}))
	for _, right := range rights {
		c.MustRun("", "acl", "add", user, string(right), "tele", "--prefix")
	}
	c.MustRun("", "acl", "add", user, "consume", "last-"+user)
	caller := c.newCaller(user)
	for _, node := range c.Nodes {
		caller.waitForCode(node.ID, "GET last-"+user, "unknown_topic")
	}
	return caller
}

func (c securedCluster) newUserClient(mechanism sasl.Mechanism, options ...kgo.Opt) *kgo.Client {
	return c.NewKafkaClient(append(options, kgo.DialTLSConfig(c.userTLS), kgo.SASL(mechanism))...)
}

func newSCRAMMechanism(user string) sasl.Mechanism {
	return scram.Auth{User: user, Pass: getTestPassword(user)}.AsSha256Mechanism()
}

func (c securedCluster) produceRecord(client *kgo.Client, topic string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	return client.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: []byte("v")}).FirstErr()
}

func (c securedCluster) pollError(client *kgo.Client) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	return client.PollFetches(ctx).Err()
}

func TestUsersAndRightsOnBothProtocols(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{Arguments: []string{"--log-level", "debug"}})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "billing", GroupCount: 1})
	truck, pipeline := cluster.createUser("truck", auth.Produce), cluster.createUser("pipeline", auth.Consume)
	otherTruck := cluster.createUser("other-truck", auth.Produce)

	newMechanisms := func(user, password string) []sasl.Mechanism {
		login := scram.Auth{User: user, Pass: password}
		return []sasl.Mechanism{login.AsSha256Mechanism(), login.AsSha512Mechanism(), plain.Auth{User: user, Pass: password}.AsMechanism()}
	}
	for _, mechanism := range newMechanisms("truck", truck.password) {
		require.NoError(t, cluster.produceRecord(cluster.newUserClient(mechanism), "telemetry"), mechanism.Name())
	}
	// The second login has the password typed as the name, so the name must not be logged either.
	for _, mechanism := range append(newMechanisms("truck", pipeline.password), newMechanisms(truck.password, "truck")...) {
		require.ErrorIs(t, cluster.newUserClient(mechanism).Ping(t.Context()), kerr.SaslAuthenticationFailed, mechanism.Name())
	}
	require.Error(t, cluster.NewKafkaClient(kgo.DialTLSConfig(cluster.userTLS)).Ping(t.Context()), "without a login")

	consumeTelemetry := kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"telemetry": {0: kgo.NewOffset().At(0)}})
	require.NoError(t, cluster.pollError(cluster.newUserClient(newSCRAMMechanism("pipeline"), consumeTelemetry)))
	require.ErrorIs(t, cluster.pollError(cluster.newUserClient(newSCRAMMechanism("truck"), consumeTelemetry)), kerr.TopicAuthorizationFailed)
	require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("truck")), "billing"), kerr.TopicAuthorizationFailed)
	require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("pipeline"), kgo.DisableIdempotentWrite()), "telemetry"), kerr.TopicAuthorizationFailed)

	for node := ids.Node(1); node <= 3; node++ {
		const appendLine = "POST telemetry/records?producer=truck&sequence=1"
		require.EqualValues(t, 3, truck.sendUntilAnswered(node, appendLine, "v", "").Offset)
		otherTruck.sendUntilAnswered(node, appendLine, "v", "producer_owner")
		otherTruck.sendUntilAnswered(node, "GET telemetry/producers/truck", "", "producer_owner")
		pipeline.sendUntilAnswered(node, appendLine, "v", "forbidden")
		cluster.newCaller("").sendUntilAnswered(node, appendLine, "v", "unauthenticated")
		cluster.newCaller(truck.password).sendUntilAnswered(node, appendLine, "v", "unauthenticated")
		require.Len(t, pipeline.sendUntilAnswered(node, "GET telemetry/partitions/0/records?min_offset=3", "", "").Records, 4)
	}
	truckAdmin := api.NewClient(cluster.GetURL(1), truck.client).WithBasicAuth(truck.user, truck.password)
	for _, err := range []error{
		truckAdmin.AddACL(t.Context(), api.ACL{User: "truck", Right: auth.Admin}),
		truckAdmin.DeleteTopic(t.Context(), "telemetry"),
		truckAdmin.RotateUser(t.Context(), api.Login{Name: "pipeline", Password: "taken"}),
	} {
		var refusal *api.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, http.StatusForbidden, refusal.StatusCode)
	}

	cluster.Terminate(1, 2, 3)
	secrets := []string{getTestPassword(""), "PRIVATE KEY", base64.StdEncoding.EncodeToString([]byte("truck:" + truck.password))}
	for _, node := range cluster.Nodes {
		requireNoSecret(t, node.GetLogPath(), append(secrets, "stored_key", "server_key"))
		requireNoSecret(t, node.GetDataDirectory(), secrets)
	}
}

func requireNoSecret(t *testing.T, root string, secrets []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, secret := range secrets {
			require.False(t, bytes.Contains(content, []byte(secret)), "%s contains %q", path, secret)
		}
		return err
	}))
}

// disconnectHook reports the end of any connection of a Kafka client.
type disconnectHook chan struct{}

func (h disconnectHook) OnBrokerRead(_ kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, err error) {
	if err != nil {
		select {
		case h <- struct{}{}:
		default:
		}
	}
}

func TestRevocationAndRotationCloseConnections(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	bystander := cluster.createUser("bystander", auth.Produce)
	for index, command := range [][]string{{"user", "revoke", "--force"}, {"user", "rotate"}} {
		user := command[1] + "-me"
		caller := cluster.createUser(user, auth.Consume)
		bystander.sendUntilAnswered(1, fmt.Sprintf("POST telemetry/records?producer=p&sequence=%d", index), "v", "")
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		tail, err := caller.openResponse(ctx, 3, "GET telemetry/partitions/0/tail", "")
		require.NoError(t, err)
		require.Equal(t, [2]int{2, http.StatusOK}, [2]int{tail.ProtoMajor, tail.StatusCode})
		disconnected := make(disconnectHook, 1)
		consumer := cluster.newUserClient(newSCRAMMechanism(user), kgo.ConsumeTopics("telemetry"), kgo.WithHooks(disconnected))
		require.NoError(t, cluster.pollError(consumer))

		cluster.MustRun("", append(command, user)...)
		_, _ = io.Copy(io.Discard, tail.Body) // The connection's end is an error of the stream.
		select {
		case <-disconnected:
		case <-ctx.Done():
		}
		require.NoError(t, ctx.Err(), "a connection of %s stayed open", user)
		cluster.newCaller(user).sendUntilAnswered(3, "GET telemetry", "", "unauthenticated")
	}
}

func TestLoginWhileTheMetadataGroupIsDown(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 5})
	truck := cluster.createUser("truck", auth.Produce)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry-single", GroupCount: 10, ReplicaCount: 1})
	topic, err := cluster.GetClient().DescribeTopic(t.Context(), "telemetry-single")
	require.NoError(t, err)
	metadata, err := cluster.GetClient().DescribeGroup(t.Context(), "metadata")
	require.NoError(t, err)
	majority := metadata.Voters[:len(metadata.Voters)/2+1]
	partition := slices.IndexFunc(topic.Groups, func(group api.Group) bool { return !slices.Contains(majority, group.Leader) })
	survivor := topic.Groups[partition].Leader
	cluster.WaitUntilHealthy()
	cluster.Kill(majority...)

	line := fmt.Sprintf("POST telemetry-single/records?producer=p&sequence=1&partition=%d", partition)
	require.Zero(t, truck.sendUntilAnswered(survivor, line, "v", "").Offset)
	client := cluster.newUserClient(newSCRAMMechanism("truck"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	produced, err := client.ProduceSync(ctx, &kgo.Record{Topic: "telemetry-single", Partition: int32(partition)}).First()
	require.NoError(t, err)
	require.EqualValues(t, 1, produced.Offset)
	require.GreaterOrEqual(t, produced.ProducerID, int64(0))

	// After a restart, the node serves only operators' diagnosis until a metadata leader confirms its users.
	cluster.Restart(survivor)
	cluster.WaitUntil("the status is served", func(ctx context.Context) error {
		_, err := cluster.GetNodeClient(survivor).ListNodes(ctx)
		return err
	})
	refusal, err := truck.openResponse(ctx, survivor, line, "v")
	require.NoError(t, err)
	require.NoError(t, refusal.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
	cluster.Restart(majority...)
	require.Zero(t, truck.sendUntilAnswered(survivor, line, "v", "").Offset)
}

func TestImportOfAFleetOfUsers(t *testing.T) {
	if testing.Short() {
		t.Skip("derives 80,000 keys")
	}
	t.Parallel()
	const userCount = 40_000
	cluster := startSecuredCluster(t, testcluster.Options{})
	var file strings.Builder
	file.WriteString("\uFEFFname,password\r\n")
	for index := range userCount {
		user := fmt.Sprintf("truck-%d", index)
		fmt.Fprintf(&file, "%s,%s\r\n", user, getTestPassword(user))
	}
	cluster.MustRun("", "acl", "add", "truck-*", "produce", "telemetry")
	startTime := time.Now()
	require.Contains(t, cluster.MustRun(file.String(), "user", "import", "-"), "Imported")
	t.Logf("imported %d users in %v", userCount, time.Since(startTime))

	cluster.Wipe(3)
	cluster.Restart(3)
	cluster.WaitUntilHealthy()
	for node := ids.Node(1); node <= 3; node++ {
		cluster.newCaller("truck-39999").waitForCode(node, "GET telemetry", "")
		users, err := cluster.GetNodeClient(node).ListUsers(t.Context())
		require.NoError(t, err)
		require.Len(t, users.Users, userCount)
	}
	require.NoError(t, cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("truck-20000")), "telemetry"))
}
