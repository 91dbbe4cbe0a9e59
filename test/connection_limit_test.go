package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/test/testcluster"
)

func TestBothProtocolsTogetherLeaveDescriptorsForStorage(t *testing.T) {
	t.Parallel()
	const descriptorLimit, kafkaCount = 1024, 800
	command := []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh", testcluster.GetBinary(t), "serve"}
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, Command: command})
	send := func(address string, request []byte) *bufio.Reader {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write(request)
		require.NoError(t, err)
		return bufio.NewReader(conn)
	}
	for range kafkaCount {
		_, err := send(c.GetNode(1).KafkaAddress, kmsg.NewRequestFormatter().AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)).ReadByte()
		require.NoError(t, err)
	}
	for servedCount := 0; ; servedCount++ {
		require.LessOrEqual(t, kafkaCount+servedCount, descriptorLimit*7/8)
		response, err := http.ReadResponse(send(strings.TrimPrefix(c.GetURL(1), "http://"), []byte("GET /v1/topics HTTP/1.1\r\nHost: localhost\r\n\r\n")), nil)
		require.NoError(t, err)
		if response.Body.Close(); response.StatusCode == http.StatusServiceUnavailable {
			require.Positive(t, servedCount)
			return
		}
	}
}
