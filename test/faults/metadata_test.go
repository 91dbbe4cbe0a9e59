package faults

import (
	"cmp"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
)

// The history covers appends only. Topics and consumer offsets are acknowledged by other paths.
func TestPowerLossKeepsTopicsAndConsumerOffsets(t *testing.T) {
	c := startCluster(t, options{isEmulated: true})
	for round := range int64(4) {
		admin := kadm.NewClient(c.NewKafkaClient())
		_, err := c.GetClient().CreateTopic(t.Context(), api.CreateTopicRequest{Name: fmt.Sprint("topic-", round), GroupCount: 2, Config: compactedTopic})
		require.NoError(t, err)
		var offsets kadm.Offsets
		offsets.AddOffset(loadTopic, 0, round+1, -1)
		c.WaitUntil("the offset is committed", func(ctx context.Context) error { return admin.CommitAllOffsets(ctx, "readers", offsets) })
		if round > 0 {
			require.NoError(t, c.GetClient().DeleteTopic(t.Context(), fmt.Sprint("topic-", round-1)))
		}
		c.cutPower(c.nodes...)
		c.Restart(c.nodes...)
		c.WaitUntil("the offset is fetched", func(ctx context.Context) error {
			fetched, err := admin.FetchOffsets(ctx, "readers")
			if err = cmp.Or(err, fetched.Error()); err == nil {
				require.Equal(t, round+1, fetched[loadTopic][0].At)
			}
			return err
		})
		c.waitUntilInStep()
		for _, id := range c.nodes {
			listed, err := c.GetNodeClient(id).ListTopics(t.Context())
			require.NoError(t, err)
			var names []string
			for _, topic := range listed.Topics {
				names = append(names, topic.Name)
			}
			require.Equal(t, []string{"__consumer_offsets", loadTopic, fmt.Sprint("topic-", round)}, names, "node %d", id)
		}
	}
	c.checkHistory()
}
