package server

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/memory"
)

func TestPortsAddTheNodeID(t *testing.T) {
	config := Config{NodeID: 7, KafkaAddress: "[::1]:9000+id", AdvertisedKafkaAddress: "proxy:19000+id", HTTPAddress: DefaultHTTPAddress}
	require.NoError(t, config.expandPorts())
	require.Equal(t, Config{NodeID: 7, KafkaAddress: "[::1]:9007", AdvertisedKafkaAddress: "proxy:19007", HTTPAddress: DefaultHTTPAddress}, config)
}

func TestExternalListenerMistakesNameTheirFlag(t *testing.T) {
	for _, test := range []struct{ address, advertisedAddress, expected string }{
		{"", "proxy:29001", "--advertise-external-kafka-addr needs --external-kafka-addr"},
		{"127.0.0.2:9092", "", "needs another port than --kafka-addr"},
		{"192.0.2.1:9094", "", "--external-kafka-addr 192.0.2.1:9094 is not a loopback address"},
		{"127.0.0.1:9094", "proxy:65535+id", `--advertise-external-kafka-addr "proxy:65535+id" gives node 7 the port 65542`},
		{"127.0.0.1:9094", "proxy:+id", `--advertise-external-kafka-addr "proxy:+id" is not of the form HOST:PORT`},
	} {
		config := Config{
			NodeID: 7, MemoryLimitBytes: memory.MinLimitBytes, KafkaAddress: DefaultKafkaAddress, PeerAddress: DefaultPeerAddress,
			HTTPAddress: DefaultHTTPAddress, ExternalKafkaAddress: test.address, AdvertisedExternalKafkaAddress: test.advertisedAddress,
		}
		require.ErrorContains(t, cmp.Or(config.expandPorts(), config.validate()), test.expected)
	}
}
