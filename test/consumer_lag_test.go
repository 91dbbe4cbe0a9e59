package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/test/testcluster"
)

func TestConsumerLagInTheCommandLineAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 3})
	producer := cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var records []*kgo.Record
	for index := range int32(30) {
		records = append(records, &kgo.Record{Topic: "events", Partition: index % 3})
	}
	require.NoError(t, producer.ProduceSync(t.Context(), records...).FirstErr())

	const unusualName = "../a b\nforged"
	var offsets kadm.Offsets
	offsets.AddOffset("events", 0, 4, -1)
	offsets.AddOffset("events", 1, 9, -1)
	for _, name := range []string{"billing", unusualName} {
		cluster.WaitUntil("the offsets are committed", func(ctx context.Context) error {
			return kadm.NewClient(producer).CommitAllOffsets(ctx, name, offsets)
		})
	}
	consumer := cluster.NewKafkaClient(kgo.ConsumerGroup("billing"), kgo.ConsumeTopics("events"), kgo.DisableAutoCommit(), kgo.ClientID("invoicer"))
	waitForLag := func(name string, partitionCount int) (detail *api.ConsumerGroupDetail) {
		cluster.WaitUntil("the lag is 7", func(ctx context.Context) (err error) {
			detail, err = cluster.GetClient().DescribeConsumerGroup(ctx, name)
			if err == nil && (detail.Lag != api.Lag{OffsetCount: 7} || len(detail.Partitions) != partitionCount) {
				return fmt.Errorf("the consumer group is %+v", detail)
			}
			return err
		})
		return detail
	}
	waitForLag("billing", 3)
	coordinator := waitForLag(unusualName, 2).Coordinator

	list := cluster.MustRun("", "consumer-group", "list")
	require.Regexp(t, `\nbilling +Stable +1 +7 +\w+ ago +events\n`, list)
	require.Regexp(t, `\n"../a b\\nforged" +Empty +0 +7 `, list)
	description := cluster.MustRun("", "consumer-group", "describe", "billing")
	require.Regexp(t, ` invoicer +127.0.0.1 +3\n`, description)
	require.Regexp(t, `events:0 +4 +10 +6 +\S\S+\nevents:1 +9 +10 +1 +\S\S+\nevents:2 +- +10 +- +\S\S+\n`, description)
	_, err := cluster.GetClient().DescribeConsumerGroup(t.Context(), "missing")
	require.ErrorContains(t, err, `consumer group "missing" does not exist`)
	require.Regexp(t, `\nevents .* \d+ +[\d.]+ \w+/s\n`, cluster.MustRun("", "topic", "list"))

	monitor, device := api.Login{Name: "monitor", Password: "password-of-monitor"}, api.Login{Name: "device", Password: "password-of-device"}
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), monitor))
	require.NoError(t, cluster.GetClient().AddACL(t.Context(), api.ACL{User: monitor.Name, Right: controller.Consume}))
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), device))
	require.NotRegexp(t, `"events"|"billing"`, scrapeAllNodes(cluster, device))
	exposition := scrapeAllNodes(cluster, monitor)
	require.Contains(t, exposition, `pacelog_consumer_group_lag{consumer_group="billing",topic="events"} 7`+"\n")
	require.Regexp(t, `pacelog_topic_records_total{topic="events"} [123]0\n`, exposition)

	consumer.Close()
	cluster.Kill(coordinator)
	require.NotEqual(t, coordinator, waitForLag(unusualName, 2).Coordinator)
}

// scrapeAllNodes waits until every node accepts login, and joins their metrics.
func scrapeAllNodes(cluster *testcluster.Cluster, login api.Login) (exposition string) {
	tlsConfig := cluster.TLSConfig.Clone()
	tlsConfig.Certificates, tlsConfig.GetClientCertificate = nil, nil
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, member := range cluster.Nodes {
		cluster.WaitUntil("the node serves metrics", func(ctx context.Context) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, cluster.GetURL(member.ID)+"/metrics", nil)
			if err != nil {
				return err
			}
			request.SetBasicAuth(login.Name, login.Password)
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return errors.New(response.Status)
			}
			body, err := io.ReadAll(response.Body)
			exposition += string(body)
			return err
		})
	}
	return exposition
}
