package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (n *fakeNode) HasLeftAsUnfit() bool { return n.hasLeftAsUnfit.Load() }

func TestUnfitNodeOmitsOneLeaderHintPerConnection(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(3)
	h.node.hasLeftAsUnfit.Store(true)
	for range 2 {
		c := h.connect()
		for _, expectsHint := range []bool{false, true, true} {
			produced := exchange[*kmsg.ProduceResponse](c, newProduce(10, testTopic, 0, buildBatch(10)))
			requireCode(t, kerr.NotLeaderForPartition, produced.Topics[0].Partitions[0].ErrorCode)
			require.Equal(t, expectsHint, produced.Topics[0].Partitions[0].CurrentLeader.LeaderID == 3)
		}
	}
}
