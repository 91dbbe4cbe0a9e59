//go:build external

package deployment

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestComposeFileServesBothListenersThroughProxies(t *testing.T) {
	var file struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			Volumes     []string
		}
		Volumes map[string]string
	}
	// The published ports are replaced by the address of their container.
	content := strings.ReplaceAll(string(readRepositoryFile(t, "deploy/compose/compose.yaml")), "127.0.0.1:29000", "external:29000")
	require.NoError(t, yaml.Unmarshal([]byte(content), &file))
	for name := range file.Volumes {
		file.Volumes[name] = t.TempDir()
	}
	n := newNetwork(t, `\b(node\d|kafka|external):\d`)
	buildContainer := func(name, host string) container {
		service := file.Services[name]
		c := container{host: host, command: service.Command, environment: service.Environment, mounts: map[string]string{}}
		if c.command[0] != "haproxy" {
			c.command = slices.Insert(c.command, 0, "pacelog") // the image's entry point
		}
		for _, volume := range service.Volumes {
			fields := strings.Split(volume, ":")
			c.mounts[fields[1]] = file.Volumes[fields[0]]
		}
		return c
	}
	for _, name := range []string{"node1", "node2", "node3"} {
		n.startContainer(buildContainer(name, name))
	}
	n.runContainer(buildContainer("init", "init"))
	for name, basePort := range map[string]int{"kafka": 19000, "external": 29000} {
		n.runContainer(buildContainer(name+"-config", name))
		n.startContainer(buildContainer(name, name))
		requireProxyAddresses(t, newProxyClient(t, n.getAddress(name), basePort+1, new(net.Dialer).DialContext), n.getAddress(name), int32(basePort), 3)
	}
	n.runContainer(container{command: []string{"pacelog", "topic", "create", "events", "--policy=delete", "--groups=3", "--server=node1:9480"}})
	produceRecords(t, newProxyClient(t, n.getAddress("external"), 29001, new(net.Dialer).DialContext), 30)
	requireRecordCount(t, newProxyClient(t, n.getAddress("kafka"), 19001, new(net.Dialer).DialContext), 30)
}
