package kafka_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// ownershipChecker follows the partitions of the consumers of one topic, whose name is also the consumer group's.
type ownershipChecker struct {
	t       *testing.T
	cluster *testcluster.Cluster
	name    string
	mutex   sync.Mutex
	owners  map[int32]*kgo.Client
}

func (o *ownershipChecker) startConsumer(options ...kgo.Opt) *kgo.Client {
	release := func(_ context.Context, client *kgo.Client, partitions map[string][]int32) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, partition := range partitions[o.name] {
			if o.owners[partition] == client {
				delete(o.owners, partition)
			}
		}
	}
	acquire := func(_ context.Context, client *kgo.Client, partitions map[string][]int32) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, partition := range partitions[o.name] {
			assert.True(o.t, o.owners[partition] == nil || o.owners[partition] == client, "partition %d has two owners", partition)
			o.owners[partition] = client
		}
	}
	return o.cluster.NewKafkaClient(append(options, kgo.ConsumerGroup(o.name), kgo.ConsumeTopics(o.name), kgo.HeartbeatInterval(200*time.Millisecond),
		kgo.OnPartitionsAssigned(acquire), kgo.OnPartitionsRevoked(release), kgo.OnPartitionsLost(release))...)
}

func (o *ownershipChecker) waitForBalance(admin *kgo.Client, groupType string, clients ...*kgo.Client) {
	o.cluster.WaitUntil(fmt.Sprintf("%d members of a %s group share 6 partitions", len(clients), groupType), func(ctx context.Context) error {
		request := &kmsg.ListGroupsRequest{StatesFilter: []string{"Stable"}, TypesFilter: []string{groupType}}
		if listed, err := request.RequestWith(ctx, admin); err != nil {
			return err
		} else if len(listed.Groups) != 1 {
			return fmt.Errorf("ListGroups returned %+v", listed)
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		counts := map[*kgo.Client]int{}
		for _, owner := range o.owners {
			counts[owner]++
		}
		for index, client := range clients {
			if counts[client] != 6/len(clients) {
				return fmt.Errorf("member %d has %d partitions", index, counts[client])
			}
		}
		return nil
	})
}

func TestRunningConsumerGroupMigratesInBothDirections(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "orders", GroupCount: 6})
	o, admin := &ownershipChecker{t: t, cluster: cluster, name: "orders", owners: map[int32]*kgo.Client{}}, cluster.NewKafkaClient()
	first, second := o.startConsumer(), o.startConsumer()
	o.waitForBalance(admin, "classic", first, second)
	modern := o.startConsumer(kgo.ServerSideBalancer())
	o.waitForBalance(admin, "consumer", first, second, modern)
	restartCoordinator(t, cluster, admin, o.name)
	second.Close()
	o.waitForBalance(admin, "consumer", first, modern)

	described, err := kadm.NewClient(admin).DescribeConsumerGroups(newContext(t), o.name)
	require.NoError(t, err)
	require.Len(t, described[o.name].Members, 2)
	deleted, _ := kadm.NewClient(admin).DeleteGroups(newContext(t), o.name)
	require.ErrorIs(t, deleted[o.name].Err, kerr.NonEmptyGroup)

	modern.Close()
	o.waitForBalance(admin, "classic", first)
	restartCoordinator(t, cluster, admin, o.name)
	o.waitForBalance(admin, "classic", first, o.startConsumer())
}
