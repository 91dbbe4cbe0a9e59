package kafkadriver

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialRunsTheTLSHandshakeWithoutAnyRequest(t *testing.T) {
	client, server := net.Pipe()
	server.Close()
	d := &Driver{versions: map[int16]int16{}, config: Config{
		TLS: &tls.Config{}, RequestTimeout: time.Minute,
		Dial: func(context.Context, string) (net.Conn, error) { return client, nil },
	}}
	_, err := d.dial(t.Context(), "localhost:9092", false)
	require.ErrorContains(t, err, "TLS handshake")
}
