//go:build external

package clients_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/localcluster"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// The clients under test have timeouts above testcluster.Timeout, so they cannot recover by themselves.

func TestLeaderHintMovesLibrdkafkaOffASilentNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ledger := history.NewLedger(cluster, "events")
	finishProducer := startPythonProducer(t, cluster, ledger, "socket.timeout.ms=300000", "request.timeout.ms=300000")
	history.StartFranzConsumer(t, cluster, ledger, tunedFranzOptions...)
	silentNode := cluster.WaitForLeader("events:0")
	history.TransferLeader(cluster, "events:1", silentNode%3+1)
	history.WaitForProgress(cluster, ledger)

	cluster.Pause(silentNode)
	history.WaitForProgress(cluster, ledger)
	cluster.Resume(silentNode)
	history.TransferLeader(cluster, "events:0", silentNode) // the client must find its real address again
	history.WaitForProgress(cluster, ledger)
	finishProducer()
	ledger.RequireExactlyOnce(t, cluster)
}

func TestHAProxyKeepsClientAddressesAndClosesConnectionsToASilentNode(t *testing.T) {
	t.Parallel()
	var brokers []string
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true, BeforeStart: func(local *localcluster.Cluster) error {
		for index, node := range local.Nodes {
			brokers = append(brokers, reserveAddress(t))
			node.Arguments = append(node.Arguments, "--advertise-kafka-addr", brokers[index], "--trusted-proxies", "127.0.0.1")
		}
		return nil
	}})
	startProcess(t, exec.Command("haproxy", "-db", "-f", writeFile(t, cluster.MustRun("", "cluster", "proxy-config"))), nil)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})

	dialer := &tls.Dialer{Config: cluster.TLSConfig, NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 7)}}}
	client, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.Dialer(dialer.DialContext), kgo.AlwaysRetryEOF(),
		kgo.RequestTimeoutOverhead(5*time.Minute), kgo.MetadataMinAge(100*time.Millisecond), kgo.UnknownTopicRetries(-1),
		kgo.DefaultProduceTopic("events"), kgo.ConsumeTopics("events"), kgo.ConsumerGroup("readers"))
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	requireDelivery := func(value string) {
		require.NoError(t, client.ProduceSync(ctx, kgo.StringRecord(value)).FirstErr())
		var records []*kgo.Record
		for len(records) == 0 {
			require.NoError(t, ctx.Err())
			records = client.PollFetches(ctx).Records()
			records = slices.DeleteFunc(records, func(r *kgo.Record) bool { return string(r.Value) != value })
		}
	}
	requireDelivery("before")
	cluster.WaitUntil("the consumer group shows the client's own address", func(ctx context.Context) error {
		groups, err := kadm.NewClient(client).DescribeGroups(ctx, "readers")
		if members := groups["readers"].Members; len(members) == 0 || members[0].ClientHost != "/127.0.0.7" {
			return errors.Join(err, fmt.Errorf("the members are %+v", members))
		}
		return nil
	})

	cluster.Pause(cluster.WaitForLeader("events:0"))
	requireDelivery("after")
}
