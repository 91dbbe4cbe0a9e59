package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/localcluster"
	"pacelog/internal/retry"
	"pacelog/test/lab/sandbox"
)

const (
	kafkaPort, peerPort, httpPort = 9092, 9380, 9480
	// The proxy listens for a node on these ports plus the node's ID.
	proxyKafkaPort, proxyPeerPort = 19000, 19300

	rackCount          = 3
	userName, password = "failover", "failover-password"
	pollInterval       = 100 * time.Millisecond
	setupTimeout       = 75 * time.Second
)

// cluster runs each node on the sandbox host with the node's ID, and HAProxy on one more host.
type cluster struct {
	options
	scenario
	directory     string
	sandbox       *sandbox.Sandbox
	nodes         map[int]*localcluster.Process
	proxy         *localcluster.Process
	tlsConfig     *tls.Config // of clients; nil without TLS
	affectedHosts []int
	fleet         *fleetResult
	// silence is cancelled when the affected hosts stop serving without closing their connections.
	silence      context.Context
	startSilence context.CancelFunc
}

func (c *cluster) listHosts() (hosts []int) {
	for host := 1; host <= c.getNodeCount(); host++ {
		hosts = append(hosts, host)
	}
	return hosts
}

func (c *cluster) listUnaffectedHosts() []int {
	return slices.DeleteFunc(c.listHosts(), func(host int) bool { return slices.Contains(c.affectedHosts, host) })
}

func (c *cluster) getProxyHost() int { return c.getNodeCount() + 1 }

func (c *cluster) getAddress(host, port int) string {
	return net.JoinHostPort(c.sandbox.GetAddress(host), fmt.Sprint(port))
}

func (c *cluster) getBroker(host int) string {
	if c.route == clientProxy {
		return c.getAddress(c.getProxyHost(), proxyKafkaPort+host)
	}
	return c.getAddress(host, kafkaPort)
}

func (c *cluster) getPeerAddress(host int) string {
	if c.route == peerProxy {
		return c.getAddress(c.getProxyHost(), proxyPeerPort+host)
	}
	return c.getAddress(host, peerPort)
}

func (c *cluster) listBrokers() (brokers []string) {
	for _, host := range c.listHosts() {
		brokers = append(brokers, c.getBroker(host))
	}
	return brokers
}

func (c *cluster) getDataPath(name string) string { return filepath.Join(c.directory, "data", name) }

func (c *cluster) getCertificatePath(name string) string {
	return filepath.Join(c.getDataPath("certs"), name)
}

// startCluster returns once the cluster is healthy. The caller calls stopCluster, also after an error.
func (c *cluster) startCluster(ctx context.Context) (err error) {
	c.nodes = map[int]*localcluster.Process{}
	c.silence, c.startSilence = context.WithCancel(context.Background())
	if c.sandbox, err = sandbox.Create(c.getProxyHost(), c.directory); err != nil {
		return err
	}
	if c.isRack {
		if err := c.issueCertificates(ctx); err != nil {
			return err
		}
	}
	if c.route == peerProxy {
		if err := c.startProxy(c.buildPeerProxyConfig()); err != nil {
			return err
		}
	}
	for _, host := range c.listHosts() {
		if err := c.startNode(host); err != nil {
			return err
		}
	}
	if err := c.retryCLI(ctx, "cluster", "init"); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx); err != nil {
		return err
	}
	if c.isRack {
		err := errors.Join(c.retryCLI(ctx, "user", "create", userName, "--new-password-file", c.getDataPath("password")),
			c.retryCLI(ctx, "acl", "add", userName, "admin", ""))
		if err != nil {
			return err
		}
	}
	if c.route != clientProxy {
		return nil
	}
	config, err := c.runCLI(ctx, append([]string{"cluster", "proxy-config"}, strings.Fields(c.proxyFlags)...)...)
	if err != nil {
		return err
	}
	return c.startProxy(config)
}

func (c *cluster) stopCluster() error {
	if c.sandbox == nil {
		return nil
	}
	return errors.Join(c.sandbox.Close(), os.RemoveAll(c.getDataPath("")))
}

func (c *cluster) issueCertificates(ctx context.Context) error {
	arguments := []string{"cert", "create", c.getCertificatePath("")}
	for _, host := range c.listHosts() {
		arguments = append(arguments, fmt.Sprintf("%d=%s,%s", host, c.sandbox.GetAddress(host), c.sandbox.GetAddress(c.getProxyHost())))
	}
	if _, err := c.runCLI(ctx, arguments...); err != nil {
		return err
	}
	authority, err := os.ReadFile(c.getCertificatePath("ca.crt"))
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	return errors.Join(err, os.WriteFile(c.getDataPath("password"), []byte(password), 0o600))
}

func (c *cluster) startNode(host int) (err error) {
	name := fmt.Sprint("node-", host)
	if err := os.MkdirAll(c.getDataPath(name), 0o700); err != nil {
		return err
	}
	command := append(c.sandbox.GetCommandPrefix(host), c.binary, "serve", "--node-id", fmt.Sprint(host),
		"--rack", fmt.Sprint("rack-", host%rackCount), "--data-dir", c.getDataPath(name),
		"--seeds", c.getPeerAddress(1)+","+c.getPeerAddress(2)+","+c.getPeerAddress(3),
		"--kafka-addr", c.getAddress(host, kafkaPort), "--advertise-kafka-addr", c.getBroker(host),
		"--peer-addr", c.getAddress(host, peerPort), "--advertise-peer-addr", c.getPeerAddress(host),
		"--http-addr", c.getAddress(host, httpPort))
	if c.tlsConfig != nil {
		command = append(command, "--tls-dir", c.getCertificatePath(name))
	} else {
		command = append(command, "--insecure")
	}
	if c.route == clientProxy {
		command = append(command, "--trusted-proxies", c.sandbox.GetAddress(c.getProxyHost()))
	}
	command = append(command, strings.Fields(c.serveFlags)...)
	c.nodes[host], err = localcluster.StartProcess(command, filepath.Join(c.directory, name+".log"))
	return err
}

// buildPeerProxyConfig describes a proxy without health checks, like the sidecar of a service mesh.
func (c *cluster) buildPeerProxyConfig() []byte {
	config := []byte("defaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n")
	for _, host := range c.listHosts() {
		config = fmt.Appendf(config, "listen node-%d\n bind %s\n server peer %s\n", host, c.getPeerAddress(host), c.getAddress(host, peerPort))
	}
	return config
}

func (c *cluster) startProxy(config []byte) (err error) {
	path := filepath.Join(c.directory, "haproxy.cfg")
	if err := os.WriteFile(path, config, 0o600); err != nil {
		return err
	}
	command := append(c.sandbox.GetCommandPrefix(c.getProxyHost()), "haproxy", "-db", "-f", path)
	c.proxy, err = localcluster.StartProcess(command, filepath.Join(c.directory, "haproxy.log"))
	return err
}

// runCLI returns the standard output of a pacelog command.
func (c *cluster) runCLI(ctx context.Context, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.binary, arguments...)
	var messages strings.Builder
	command.Stderr = &messages
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // prints where it hangs
	command.Env = append(localcluster.GetCleanEnvironment(), "PACELOG_BROKERS="+strings.Join(c.listBrokers(), ","),
		"PACELOG_SERVER="+c.getAddress(c.listUnaffectedHosts()[0], httpPort))
	if c.tlsConfig != nil {
		command.Env = append(command.Env, "PACELOG_TLS_DIR="+c.getCertificatePath("admin"))
	}
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("pacelog %s: %w: %s", strings.Join(arguments, " "), err, messages.String())
	}
	return output, err
}

func (c *cluster) decodeCLI(ctx context.Context, result any, arguments ...string) error {
	output, err := c.runCLI(ctx, append(arguments, "--json")...)
	return errors.Join(err, json.Unmarshal(output, result))
}

func (c *cluster) retryCLI(ctx context.Context, arguments ...string) error {
	return retryUntilSuccess(ctx, setupTimeout, func() error {
		_, err := c.runCLI(ctx, arguments...)
		return err
	})
}

func (c *cluster) waitUntilReady(ctx context.Context) error {
	return c.waitForNodes(ctx, c.listHosts(), func(n api.Node) bool { return n.IsReady })
}

func (c *cluster) waitForNodes(ctx context.Context, hosts []int, isExpected func(api.Node) bool) error {
	return retryUntilSuccess(ctx, setupTimeout, func() error {
		var list api.Nodes
		if err := c.decodeCLI(ctx, &list, "node", "list"); err != nil {
			return err
		}
		for _, host := range hosts {
			if !slices.ContainsFunc(list.Nodes, func(n api.Node) bool { return int(n.ID) == host && isExpected(n) }) {
				return fmt.Errorf("node %d is not in the expected state: %+v", host, list.Nodes)
			}
		}
		return nil
	})
}

func (c *cluster) findLeader(ctx context.Context, group string) (int, error) {
	var description struct{ Leader int }
	err := retryUntilSuccess(ctx, setupTimeout, func() error {
		if err := c.decodeCLI(ctx, &description, "group", "describe", group); err != nil || description.Leader > 0 {
			return err
		}
		return fmt.Errorf("group %s has no leader", group)
	})
	return description.Leader, err
}

// retryUntilSuccess returns the last error of attempt at the timeout.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func() error) error {
	return retry.Policy{Interval: pollInterval, Timeout: timeout}.Run(ctx, attempt)
}
