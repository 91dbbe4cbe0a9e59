package kafka

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

func (n *fakeNode) ObserveClientSegments(segments *node.ClientSegments) {
	n.clientSegments.Store(segments)
}

func TestOnlyTheSegmentsOfProducersAreReported(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has TCP_INFO")
	}
	h := startHarness(t)
	exchange[*kmsg.MetadataResponse](h.connect(), newMetadata(12, testTopic))
	requireCode(t, nil, h.connect().produce(newProduce(10, testTopic, 0, buildBatch(10))).ErrorCode)
	require.Eventually(t, func() bool { return h.node.clientSegments.Load() != nil }, 10*time.Second, 10*time.Millisecond)
	var expected node.ClientSegments
	expected.AddSegments(netip.MustParseAddr("127.0.0.1"), 1, 0)
	require.Equal(t, &expected, h.node.clientSegments.Load())
}

func TestSegmentsToAProxyCountForItsClient(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has TCP_INFO")
	}
	h := startHarness(t, trustProxies("127.0.0.0/8"))
	requireCode(t, nil, h.connectWithPreamble(ipv4ProxyHeader).produce(newProduce(10, testTopic, 0, buildBatch(10))).ErrorCode)
	require.Eventually(t, func() bool { return h.node.clientSegments.Load() != nil }, 10*time.Second, 10*time.Millisecond)
	var expected node.ClientSegments
	expected.AddSegments(netip.MustParseAddr("192.0.2.7"), 1, 0)
	require.Equal(t, &expected, h.node.clientSegments.Load())
}
