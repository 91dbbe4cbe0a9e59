package kafka

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"slices"

	adminapi "pacelog/internal/api"
)

// Version 2 of the PROXY protocol: the signature, a command, an address family, a length, and that many bytes.
const (
	proxySignature     = "\r\n\r\n\x00\r\nQUIT\n"
	proxyCommandLocal  = 0x20 // the proxy's own connection
	proxyCommandRelay  = 0x21
	maxProxyBodyBytes  = 4 << 10
	proxyPortPairBytes = 4

	// preamblePrefixBytes tell a preamble from a TLS record, and from a request, whose size would exceed every limit.
	preamblePrefixBytes = 4
)

// proxyAddressBytes has the families TCP over IPv4 and TCP over IPv6.
var proxyAddressBytes = map[byte]int{0x11: 4, 0x21: 16}

// readPreamble handles what may precede TLS or the first request: a PROXY header, and then a health probe.
func (c *connection) readPreamble() error {
	hasHeader, err := c.skipPrefix(proxySignature)
	if hasHeader {
		err = c.readProxyHeader()
	}
	if err != nil {
		return err
	}
	isProbe, err := c.skipPrefix(adminapi.HealthProbe)
	if isProbe {
		return c.answerHealthProbe()
	}
	return err
}

// skipPrefix consumes expected if the input starts with it, and otherwise nothing.
func (c *connection) skipPrefix(expected string) (bool, error) {
	received := make([]byte, len(expected))
	prefix := received[:preamblePrefixBytes]
	if _, err := io.ReadFull(c.socket, prefix); err != nil {
		return false, err
	}
	if string(prefix) != expected[:preamblePrefixBytes] {
		c.socket.prependInput(prefix)
		return false, nil
	}
	if _, err := io.ReadFull(c.socket, received[preamblePrefixBytes:]); err != nil {
		return false, err
	}
	if string(received) != expected {
		return false, fmt.Errorf("%w: the connection starts with %q, expected %q", errBadRequest, received, expected)
	}
	return true, nil
}

// readProxyHeader reads what follows the signature, and replaces clientAddress.
func (c *connection) readProxyHeader() error {
	sender := c.clientAddress.Addr().WithZone("")
	if !slices.ContainsFunc(c.server.config.TrustedProxies, func(network netip.Prefix) bool { return network.Contains(sender) }) {
		return fmt.Errorf("%w: %s sent a PROXY protocol header, but is not in --trusted-proxies", errBadRequest, sender)
	}
	var header struct {
		Command, Family byte
		BodyBytes       uint16
	}
	if err := binary.Read(c.socket, binary.BigEndian, &header); err != nil {
		return err
	}
	addressBytes, isTCP := proxyAddressBytes[header.Family]
	hasAddress := isTCP && header.Command == proxyCommandRelay
	switch {
	case header.Command != proxyCommandLocal && header.Command != proxyCommandRelay:
		return fmt.Errorf("%w: the PROXY protocol header has the unknown command %#x", errBadRequest, header.Command)
	case header.BodyBytes > maxProxyBodyBytes || hasAddress && int(header.BodyBytes) < 2*addressBytes+proxyPortPairBytes:
		return fmt.Errorf("%w: the PROXY protocol header has the invalid length %d", errBadRequest, header.BodyBytes)
	}
	body := make([]byte, header.BodyBytes)
	if _, err := io.ReadFull(c.socket, body); err != nil || !hasAddress {
		return err
	}
	source, _ := netip.AddrFromSlice(body[:addressBytes]) // the length is valid
	c.setClientAddress(netip.AddrPortFrom(source, binary.BigEndian.Uint16(body[2*addressBytes:])))
	return nil
}

func (c *connection) setClientAddress(address netip.AddrPort) {
	c.clientAddress = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
