package test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/test/testcluster"
)

func TestDescribeClusterListsAStoppedNodeOnlyAsFencedAndOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Kill(3)
	client := cluster.NewKafkaClient()
	for includesFenced, expected := range map[bool]map[int32]bool{false: {1: false, 2: false}, true: {1: false, 2: false, 3: true}} {
		cluster.WaitUntil("node 3 counts as stopped", func(ctx context.Context) error {
			response, err := (&kmsg.DescribeClusterRequest{EndpointType: 1, IncludeFencedBrokers: includesFenced}).RequestWith(ctx, client)
			if err != nil {
				return err
			}
			require.EqualValues(t, 2, response.Version)
			isFencedByID := map[int32]bool{}
			for _, broker := range response.Brokers {
				isFencedByID[broker.NodeID] = broker.IsFenced
			}
			if !maps.Equal(isFencedByID, expected) {
				return fmt.Errorf("fenced by ID: %v, expected %v", isFencedByID, expected)
			}
			return nil
		})
	}
}
