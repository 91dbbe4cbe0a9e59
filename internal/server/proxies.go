package server

import (
	"fmt"
	"net"
	"net/netip"

	"pacelog/internal/api"
)

// ParseTrustedProxies converts IP addresses and CIDR networks to Config.TrustedProxies.
func ParseTrustedProxies(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		if address, err := netip.ParseAddr(text); err == nil {
			networks = append(networks, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
		} else if network, err := netip.ParsePrefix(text); err == nil {
			networks = append(networks, network)
		} else {
			return nil, fmt.Errorf("--trusted-proxies %q is neither an IP address nor a network such as 192.0.2.0/24", text)
		}
	}
	return networks, nil
}

// describeKafkaListener requires that the listeners are bound.
func (c *Config) describeKafkaListener() api.KafkaListener {
	host, port, _ := net.SplitHostPort(c.KafkaAddress)
	if isWildcard(host) {
		host = getHost(c.AdvertisedHTTPAddress)
	}
	return api.KafkaListener{
		Node: c.NodeID, AdvertisedAddress: c.AdvertisedKafkaAddress,
		Address: net.JoinHostPort(host, port), HasTrustedProxies: len(c.TrustedProxies) > 0,
	}
}
