//go:build external

package deployment

import (
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackagedProxyUnitServesTheAddressInThePackagedConfigFile(t *testing.T) {
	findValue := func(path, pattern string) string {
		match := regexp.MustCompile(pattern).FindSubmatch(readRepositoryFile(t, "packaging/"+path))
		require.NotNil(t, match, "%s lacks %s", path, pattern)
		return strings.ReplaceAll(string(match[1]), "\\\n", "")
	}
	n := newNetwork(t, `(127\.0\.0\.1)\b`)
	n.startContainer(container{host: "127.0.0.1", command: []string{
		"pacelog", "serve", "--config", repositoryRoot + "/packaging/pacelog.yaml", "--data-dir", t.TempDir(),
		"--kafka-addr=127.0.0.1:9092", "--peer-addr=127.0.0.1:9380", "--http-addr=127.0.0.1:9480",
		"--advertise-kafka-addr", findValue("pacelog.yaml", `(?m)^advertise-kafka-addr: (\S+)`),
	}})
	n.runContainer(container{command: []string{"pacelog", "cluster", "init", "--server=127.0.0.1:9480"}})

	mounts := map[string]string{"/run/pacelog-proxy": t.TempDir()}
	generator := strings.Replace(findValue("pacelog-proxy.service", `ExecStartPre=(.*)`), "$PROXY_ARGUMENTS", findValue("proxy.env", `PROXY_ARGUMENTS="([^"]*)"`), 1)
	n.runContainer(container{command: strings.Fields(generator), mounts: mounts})
	n.startContainer(container{command: strings.Fields(findValue("pacelog-proxy.service", `ExecStart=(.*)`)), mounts: mounts})
	address := n.getAddress("127.0.0.1")
	requireProxyAddresses(t, newProxyClient(t, address, 19001, new(net.Dialer).DialContext), address, 19000, 1)
}
