//go:build external

// Package deployment runs the commands of the shipped deployments as processes on loopback. It starts no container.
package deployment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/localcluster"
	"pacelog/test/testcluster"
)

const repositoryRoot = "../../.."

// network stands in for DNS and network namespaces: each host name gets its own loopback address.
type network struct {
	t           *testing.T
	prefix      string
	hostPattern *regexp.Regexp
	addresses   map[string]string
}

func newNetwork(t *testing.T, hostPattern string) *network {
	return &network{
		t: t, prefix: fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256)),
		hostPattern: regexp.MustCompile(hostPattern), addresses: map[string]string{},
	}
}

func (n *network) getAddress(host string) string {
	if n.addresses[host] == "" {
		n.addresses[host] = n.prefix + strconv.Itoa(len(n.addresses)+1)
	}
	return n.addresses[host]
}

// replaceHosts replaces the first group of each match of hostPattern.
func (n *network) replaceHosts(text string) string {
	return n.hostPattern.ReplaceAllStringFunc(text, func(match string) string {
		host := n.hostPattern.FindStringSubmatch(match)[1]
		return strings.Replace(match, host, n.getAddress(host), 1)
	})
}

// container is a command with the host name and the mounts that it would have.
type container struct {
	host        string
	command     []string
	environment map[string]string
	mounts      map[string]string // from the path in the container to a directory
}

// translate binds the container's address instead of every interface, and applies its mounts.
func (n *network) translate(c container, text string) string {
	address := n.getAddress(c.host)
	if strings.HasPrefix(text, ":") {
		text = address + text
	}
	replacements := []string{"0.0.0.0", address}
	for path, directory := range c.mounts {
		replacements = append(replacements, path, directory)
	}
	return strings.NewReplacer(replacements...).Replace(n.replaceHosts(text))
}

func (n *network) newCommand(c container) *exec.Cmd {
	var arguments []string
	for _, argument := range c.command[1:] {
		arguments = append(arguments, n.translate(c, argument))
	}
	program := filepath.Base(c.command[0])
	if program == "pacelog" {
		program = testcluster.GetBinary(n.t)
	}
	command := exec.Command(program, arguments...)
	command.Env = localcluster.GetCleanEnvironment()
	for name, value := range c.environment {
		command.Env = append(command.Env, name+"="+n.translate(c, value))
	}
	return command
}

func (n *network) runContainer(c container) string {
	n.t.Helper()
	result := testcluster.RunCommand(n.t, n.newCommand(c), "")
	require.Zero(n.t, result.ExitCode, "%v: %s%s", c.command, result.Stdout, result.Stderr)
	return result.Stdout
}

func (n *network) startContainer(c container) *exec.Cmd {
	command := n.newCommand(c)
	output, err := os.Create(filepath.Join(n.t.TempDir(), "output"))
	require.NoError(n.t, err)
	defer output.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(n.t, command.Start())
	n.t.Cleanup(func() {
		if command.ProcessState == nil {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // the group includes HAProxy's worker
			_ = command.Wait()
		}
		if content, _ := os.ReadFile(output.Name()); n.t.Failed() {
			n.t.Logf("%s:\n%s", c.host, content[max(0, len(content)-3000):])
		}
	})
	return command
}

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, time.Minute, 100*time.Millisecond)
}

// newProxyClient returns a client that can reach only proxyAddress, as in a network without routes to the nodes.
func newProxyClient(t *testing.T, proxyAddress string, port int, dial func(context.Context, string, string) (net.Conn, error), options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options,
		kgo.SeedBrokers(net.JoinHostPort(proxyAddress, strconv.Itoa(port))), kgo.DefaultProduceTopic("events"),
		kgo.MetadataMinAge(100*time.Millisecond),
		kgo.Dialer(func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if host, _, _ := net.SplitHostPort(address); host != proxyAddress {
				return nil, fmt.Errorf("%s is not reachable from the network of %s", address, proxyAddress)
			}
			return dial(ctx, protocol, address)
		}))...)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// requireProxyAddresses checks every response that names nodes outside of a redirect.
func requireProxyAddresses(t *testing.T, client *kgo.Client, proxyAddress string, basePort int32, nodeCount int) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) {
		checkAddress := func(id int32, host string, port int32) {
			require.Equal(c, fmt.Sprint(proxyAddress, ":", basePort+id), fmt.Sprint(host, ":", port))
		}
		seed := client.SeedBrokers()[0]
		metadata, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), seed)
		require.NoError(c, err)
		require.Len(c, metadata.Brokers, nodeCount)
		for _, broker := range metadata.Brokers {
			checkAddress(broker.NodeID, broker.Host, broker.Port)
		}
		description, err := kmsg.NewPtrDescribeClusterRequest().RequestWith(t.Context(), seed)
		require.NoError(c, err)
		for _, broker := range description.Brokers {
			checkAddress(broker.NodeID, broker.Host, broker.Port)
		}
		found, err := (&kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{"readers"}}).RequestWith(t.Context(), seed)
		require.NoError(c, err)
		checkAddress(found.Coordinators[0].NodeID, found.Coordinators[0].Host, found.Coordinators[0].Port)
	})
}

func produceRecords(t *testing.T, client *kgo.Client, recordCount int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	var records []*kgo.Record
	for index := range recordCount {
		records = append(records, kgo.KeyStringRecord(strconv.Itoa(index), "value"))
	}
	require.NoError(t, client.ProduceSync(ctx, records...).FirstErr())
}

func requireRecordCount(t *testing.T, client *kgo.Client, expectedCount int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	client.AddConsumeTopics("events")
	recordCount := 0
	for recordCount < expectedCount && ctx.Err() == nil {
		recordCount += client.PollFetches(ctx).NumRecords()
	}
	require.Equal(t, expectedCount, recordCount)
}

func readRepositoryFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return content
}
