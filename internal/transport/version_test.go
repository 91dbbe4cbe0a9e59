package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/version"
	"pacelog/internal/wire"
)

func TestHelloNeedsAFinalizedClusterVersion4(t *testing.T) {
	const upgradeStep = "stop all nodes that run an earlier release, install release"
	for name, test := range map[string]struct {
		peer           hello
		clusterVersion version.Cluster
		expected       string
	}{
		"0.2.0":                        {hello{minVersion: 1, maxVersion: 1, cluster: 7}, 4, upgradeStep},
		"0.3.0":                        {hello{minVersion: 3, maxVersion: 3, cluster: 7}, 4, upgradeStep},
		"0.3.0 without a cluster":      {hello{minVersion: 1, maxVersion: 3}, 4, upgradeStep},
		"0.4.0 at version 3":           {hello{minVersion: 3, maxVersion: 4, cluster: 7}, 4, upgradeStep},
		"0.4.0 without a cluster":      {hello{minVersion: 1, maxVersion: 4}, 4, ""},
		"0.4.0 at version 4":           {hello{minVersion: 4, maxVersion: 4, cluster: 7}, 4, ""},
		"0.4.0 after the finalization": {hello{minVersion: 4, maxVersion: 4, cluster: 7}, 5, "upgrade that node"},
		"missed the finalization":      {hello{minVersion: 4, maxVersion: 5, cluster: 7}, 5, ""},
		"a later release":              {hello{minVersion: 5, maxVersion: 99, cluster: 7}, 5, ""},
	} {
		w := wire.Writer{Buffer: test.peer.encode()}
		w.PutField(99, func(field *wire.Writer) { field.PutString("of a later release") })
		if _, err := decodeHello(w.Buffer, test.clusterVersion); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

// Release 0.4.0 accepts this build's hello, and takes a close without a verdict for a stopped node.
func TestOlderPeerGetsAVerdict(t *testing.T) {
	n := newTestNode(t, 1).start()
	conn, err := dialTCP(t.Context(), n.address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(appendFrame(appendFrame(nil, helloFrame, hello{minVersion: 3, maxVersion: 4, node: 2, cluster: 7}.encode()), verdictFrame, nil))
	require.NoError(t, err)
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(answer), "node 2 runs an earlier release at cluster version 3")
}
