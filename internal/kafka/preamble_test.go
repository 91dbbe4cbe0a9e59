package kafka

import (
	"io"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
)

const (
	ipv4ProxyHeader  = proxySignature + "\x21\x11\x00\x0c" + "\xc0\x00\x02\x07" + "\xc0\x00\x02\x01" + "\x30\x39\x23\x84"
	ipv6Address      = "\x20\x01\x0d\xb8\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x07"
	paddingField     = "\x04\x00\x01\x00"
	ipv6ProxyHeader  = proxySignature + "\x21\x21\x00\x28" + ipv6Address + ipv6Address + "\x30\x39\x23\x84" + paddingField
	localProxyHeader = proxySignature + "\x20\x00\x00\x00"
)

func trustProxies(network string) func(*fakeNode, *Config) {
	return func(_ *fakeNode, config *Config) {
		config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix(network)}
	}
}

func (h *harness) connectWithPreamble(preamble string) *client {
	c := h.connect()
	_, err := io.WriteString(c.Conn, preamble)
	require.NoError(h.t, err)
	return c
}

func TestTrustedProxyNamesTheClient(t *testing.T) {
	for header, expected := range map[string]string{
		ipv4ProxyHeader: "192.0.2.7:12345", ipv6ProxyHeader: "[2001:db8::7]:12345", localProxyHeader: "127.0.0.1:", "": "127.0.0.1:",
	} {
		h := startHarness(t, trustProxies("127.0.0.0/8"))
		c := h.connectWithPreamble(header)
		exchange[*kmsg.MetadataResponse](c, newMetadata(12))
		served := h.server.listConnections()[0]
		c.Close()
		h.server.Close() // ends the reader, which owns clientAddress
		require.Contains(t, served.clientAddress.String(), expected)
	}
}

func TestProxyHeaderFromAnotherAddressClosesTheConnection(t *testing.T) {
	startHarness(t).connectWithPreamble(ipv4ProxyHeader + adminapi.HealthProbe).requireNoAnswer()
	startHarness(t, trustProxies("192.0.2.0/24")).connectWithPreamble(ipv4ProxyHeader + adminapi.HealthProbe).requireNoAnswer()
}

func TestMalformedPreambleClosesTheConnection(t *testing.T) {
	h := startHarness(t, trustProxies("0.0.0.0/0"))
	for name, preamble := range map[string]string{
		"signature":     "\r\n\r\nsomething",
		"command":       proxySignature + "\x11\x00\x00\x00",
		"short address": proxySignature + "\x21\x11\x00\x01\x00",
		"long body":     proxySignature + "\x21\x11\xff\xff",
		"second header": ipv4ProxyHeader + ipv4ProxyHeader,
	} {
		t.Run(name, func(*testing.T) { h.connectWithPreamble(preamble + adminapi.HealthProbe).requireNoAnswer() })
	}
}

func (c *client) requireNoAnswer() {
	c.t.Helper()
	answer, _ := io.ReadAll(c.Conn) // it may end with a reset
	require.Empty(c.t, answer)
	c.requireClosed()
}

func TestHealthProbeIsAnswered(t *testing.T) {
	h := startHarness(t, trustProxies("127.0.0.1/32"))
	for _, header := range []string{"", localProxyHeader} {
		answer, err := io.ReadAll(h.connectWithPreamble(header + adminapi.HealthProbe).Conn)
		require.NoError(t, err)
		require.Equal(t, "pacelog node 1 ok\n", string(answer))
	}
}

func TestIsolatedNodeDoesNotAnswerTheHealthProbe(t *testing.T) {
	h := startHarness(t)
	c := h.connectWithPreamble(adminapi.HealthProbe[:1])
	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 1 }, testTimeout, pollInterval)
	h.node.isIsolated.Store(true)
	_, _ = io.WriteString(c.Conn, adminapi.HealthProbe[1:]) // the connection may be closed already
	c.requireNoAnswer()
}
