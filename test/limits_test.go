package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/test/testcluster"
)

func TestSizeAndProducerLimitsOnBothProtocols(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	_, err := cluster.GetClient().AlterSettings(t.Context(), api.AlterSettingsRequest{Set: map[string]string{"producers.max.per.group": "1"}})
	require.NoError(t, err)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	produceZeros := func(byteCount int, options ...kgo.Opt) error {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		client := cluster.NewKafkaClient(append(options, kgo.ProducerBatchMaxBytes(2*batch.MaxDecompressedBytes))...)
		return client.ProduceSync(ctx, &kgo.Record{Topic: "events", Value: make([]byte, byteCount)}).FirstErr()
	}
	require.ErrorIs(t, produceZeros(batch.MaxBytes, kgo.ProducerBatchCompression(kgo.NoCompression())), kerr.MessageTooLarge)
	require.ErrorIs(t, produceZeros(batch.MaxDecompressedBytes, kgo.ProducerBatchCompression(kgo.ZstdCompression())), kerr.MessageTooLarge)

	caller := newHTTPCaller(t, cluster)
	caller.sendUntilAnswered(1, "POST events/records", strings.Repeat("v", batch.MaxBytes), "too_large")
	largest := strings.Repeat("v", batch.MaxBytes-100)
	require.Zero(t, caller.sendUntilAnswered(1, "POST events/records?producer=first&sequence=1", largest, "").Offset)
	require.EqualValues(t, 1, caller.sendUntilAnswered(1, "POST events/records?producer=second&sequence=1", "v", "").Offset)
	require.NoError(t, produceZeros(1))
	require.Zero(t, caller.sendUntilAnswered(1, "POST events/records?producer=first&sequence=1", largest, "").Offset)
	page := caller.sendUntilAnswered(1, "GET events/partitions/0/records", "", "")
	require.EqualValues(t, 3, page.LogEnd)
	require.True(t, page.Records[0].Value == largest)
}

func TestStalledHTTPReadersDoNotStopAppends(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1, ReplicaCount: 1})
	caller := newHTTPCaller(t, cluster)
	for sequence := range 8 {
		caller.sendUntilAnswered(1, fmt.Sprintf("POST events/records?producer=p&sequence=%d", sequence), strings.Repeat("\x00", 1<<20), "")
	}
	const largePage = "events/partitions/0/records?max_bytes=8388608"
	var sockets []net.Conn
	cluster.WaitUntil("readers that receive nothing have used up the memory for reads", func(context.Context) error {
		// Their number doubles, because on a slow host the node would close them as fast as single ones arrive.
		for range len(sockets) + 1 {
			socket, err := net.Dial("tcp", cluster.GetNode(1).HTTPAddress)
			require.NoError(t, err)
			sockets = append(sockets, socket)
			require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(4096))
			_, err = io.WriteString(socket, "GET /v1/topics/"+largePage+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err)
		}
		// The body of a successful read is not awaited: the node may end that transfer too, for a waiting request.
		response, err := caller.openResponse(t.Context(), 1, "GET "+largePage+"&timeout_ms=1", "")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusTooManyRequests {
			return fmt.Errorf("with %d stalled readers, a read has status %d", len(sockets), response.StatusCode)
		}
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), `"overloaded"`)
		return nil
	})
	caller.sendUntilAnswered(1, "POST events/records?producer=p&sequence=8", "v", "")
	for _, socket := range sockets {
		socket.Close()
	}
	require.NotEmpty(t, caller.sendUntilAnswered(1, "GET "+largePage, "", "").Records)
}
