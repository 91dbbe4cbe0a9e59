package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrustedProxiesAreAddressesOrNetworks(t *testing.T) {
	networks, err := ParseTrustedProxies([]string{"192.0.2.1", "::ffff:192.0.2.2", "2001:db8::/32"})
	require.NoError(t, err)
	require.Equal(t, "[192.0.2.1/32 192.0.2.2/32 2001:db8::/32]", fmt.Sprint(networks))
	_, err = ParseTrustedProxies([]string{"proxy.example.com"})
	require.ErrorContains(t, err, `--trusted-proxies "proxy.example.com"`)
}

func TestWildcardKafkaListenerIsDescribedWithTheHTTPHost(t *testing.T) {
	config := Config{KafkaAddress: "0.0.0.0:9092", AdvertisedHTTPAddress: "node1.example.com:9480"}
	require.Equal(t, "node1.example.com:9092", config.describeKafkaListener().Address)
}
