package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
)

var firstListener = api.KafkaListener{Node: 1, AdvertisedAddress: "proxy:19001", Address: "host1:9092", HasTrustedProxies: true}

func TestProxyConfigCoversANodeThatIsDown(t *testing.T) {
	plan, err := planProxy([]api.KafkaListener{firstListener, {Node: 2, AdvertisedAddress: "proxy:19002"}}, "0.0.0.0", []string{"2=host2:9093"})
	require.NoError(t, err)
	var config strings.Builder
	plan.renderHAProxyConfig(&config)
	for _, line := range []string{
		"bind 0.0.0.0:19001", "server node-1 host1:9092 send-proxy-v2 check-send-proxy", `tcp-check expect string "pacelog node 1 ok\n"`,
		"bind 0.0.0.0:19002", "server node-2 host2:9093 send-proxy-v2 check-send-proxy", `tcp-check expect string "pacelog node 2 ok\n"`,
	} {
		require.Contains(t, config.String(), "    "+line+"\n")
	}
}

func TestProxyConfigSendsNoHeaderToANodeWithoutTrustedProxies(t *testing.T) {
	plan, err := planProxy([]api.KafkaListener{firstListener, {Node: 2, AdvertisedAddress: "proxy:19002", Address: "host2:9092"}}, "", nil)
	require.NoError(t, err)
	require.Equal(t, []bool{true, false}, []bool{plan.Routes[0].SendsProxyHeader, plan.Routes[1].SendsProxyHeader})
}

func TestProxyConfigNamesEachMistake(t *testing.T) {
	for _, test := range []struct{ advertised, address, backend, expected string }{
		{"host2:9092", "host2:9092", "", "clients would bypass the proxy"},
		{"proxy:19001", "host2:9092", "", "nodes 1 and 2 both need the proxy address proxy:19001"},
		{"proxy:19002", "", "", "--backend 2=HOST:PORT"},
		{"proxy:19002", "", "2=host2", `address "host2" of node 2`},
		{"proxy:19002", "host2:9092", "3=host3:9092", `node "3" is not in the cluster`},
		{"proxy\nglobal:19002", "host2:9092", "", "is not of the form HOST:PORT"},
	} {
		second := api.KafkaListener{Node: 2, AdvertisedAddress: test.advertised, Address: test.address}
		_, err := planProxy([]api.KafkaListener{firstListener, second}, "", strings.Fields(test.backend))
		require.ErrorContains(t, err, test.expected)
	}
}

// Without timeout check, HAProxy allows inter for the handshake and the answer together.
func TestProxyConfigTimesEachRoundTripOfACheck(t *testing.T) {
	var config strings.Builder
	(&proxyPlan{}).renderHAProxyConfig(&config)
	require.Contains(t, config.String(), "    timeout check 500ms\n")
	require.Contains(t, config.String(), " check inter 500ms ")
}

func TestProxyConfigWithABasePortNeedsNoCluster(t *testing.T) {
	backends := []string{"0=host0:9094", "12=host12:9094"}
	list, err := listBackendListeners(backends, "0.0.0.0", 29000, false)
	require.NoError(t, err)
	plan, err := planProxy(list.Listeners, "", backends)
	require.NoError(t, err)
	require.Equal(t, proxyRoute{Node: 12, BindAddress: "0.0.0.0:29012", BackendAddress: "host12:9094", HealthAnswer: "pacelog node 12 ok\n"}, plan.Routes[1])

	for backend, expected := range map[string]string{
		"": "needs a --backend", "host:9092": "does not have the form", "1=": "does not have the form", "01=host:9092": "does not have the form",
		"1=host:9092 1=host:9093": "1 is set twice", "40000=host:9092": `"0.0.0.0:69000" of node 40000`,
	} {
		list, err := listBackendListeners(strings.Fields(backend), "0.0.0.0", 29000, false)
		if err == nil {
			_, err = planProxy(list.Listeners, "", strings.Fields(backend))
		}
		require.ErrorContains(t, err, expected)
	}
}
