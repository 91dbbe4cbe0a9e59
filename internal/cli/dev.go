package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/localcluster"
	"pacelog/internal/memory"
	"pacelog/internal/retry"
	"pacelog/internal/server"
)

const (
	devRackCount    = 3
	maxDevNodeCount = 60
	devStartTimeout = 2 * time.Minute
	devStopTimeout  = 30 * time.Second
)

type devOptions struct {
	nodeCount                     int
	directory                     string
	isDemo                        bool
	kafkaPort, peerPort, httpPort uint16
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node",
		Long: `Run a cluster on loopback, one process per node, in three racks, until Ctrl-C.

--demo sends fleet traffic, kills a rack, restarts it, shows it catch up, verifies every record, and exits.`,
		Example: "  pacelog dev\n  pacelog dev --nodes 6 --data-dir ./cluster\n  pacelog dev --demo",
		Args:    requireArguments(),
	}
	flags := command.Flags()
	flags.IntVar(&options.nodeCount, "nodes", 3, "`number` of nodes")
	flags.StringVar(&options.directory, "data-dir", "", "`directory` that keeps the cluster for the next run (default: a temporary one)")
	getPort := func(address string) uint16 { return netip.MustParseAddrPort(address).Port() }
	const portUsage = "`port` of node 1 for %s; the other nodes take the next free ones, and 0 picks random ones"
	flags.Uint16Var(&options.kafkaPort, "kafka-port", getPort(server.DefaultKafkaAddress), fmt.Sprintf(portUsage, "Kafka clients"))
	flags.Uint16Var(&options.peerPort, "peer-port", getPort(server.DefaultPeerAddress), fmt.Sprintf(portUsage, "its peers"))
	flags.Uint16Var(&options.httpPort, "http-port", getPort(server.DefaultHTTPAddress), fmt.Sprintf(portUsage, "HTTP"))
	flags.BoolVar(&options.isDemo, "demo", false, "run the demonstration, on 6 nodes unless --nodes is given")
	command.RunE = func(command *cobra.Command, _ []string) error { return runDev(command, options) }
	return command
}

func runDev(command *cobra.Command, options devOptions) error {
	if options.isDemo && !command.Flags().Changed("nodes") {
		options.nodeCount = demoNodeCount
	}
	if options.nodeCount < 1 || options.nodeCount > maxDevNodeCount {
		return fmt.Errorf("--nodes %d is not between 1 and %d", options.nodeCount, maxDevNodeCount)
	}
	if options.isDemo && options.nodeCount < devRackCount {
		return fmt.Errorf("--nodes %d is too few for --demo, which kills one of %d racks", options.nodeCount, devRackCount)
	}
	if err := options.checkPorts(command, nil); err != nil {
		return err
	}
	// A closed terminal or output pipe must not leave the temporary directory behind.
	signal.Ignore(syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
		defer stop()
		command.SetContext(ctx)
	}
	directory, err := prepareDevDirectory(options.directory)
	if err != nil {
		return err
	}
	if options.directory == "" {
		defer os.RemoveAll(directory)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	cluster, err := localcluster.Open(localcluster.Options{
		Directory: directory, Command: []string{executable, "serve"}, NodeCount: options.nodeCount, RackCount: devRackCount,
		FirstKafkaPort: int(options.kafkaPort), FirstPeerPort: int(options.peerPort), FirstHTTPPort: int(options.httpPort),
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if command.Flags().Changed("nodes") && len(cluster.Nodes) != options.nodeCount {
		return fmt.Errorf("--data-dir %s holds a cluster of %s, not %d", options.directory, formatCount(len(cluster.Nodes), "node"), options.nodeCount)
	}
	shareMemoryLimit(cluster)
	if err := options.checkPorts(command, cluster.Nodes[0]); err != nil {
		return err
	}
	s, err := startDevCluster(command, cluster)
	if err != nil {
		return err
	}
	renderDevNodes := func(w io.Writer) {
		fmt.Fprintf(w, "Started %s in %s\n\n", formatCount(len(cluster.Nodes), "node"), directory)
		writeRow(w, "NODE", "RACK", "PID", "KAFKA", "HTTP AND DASHBOARD")
		for _, node := range cluster.Nodes {
			writeRow(w, node.ID, node.Rack, node.GetProcessID(), node.KafkaAddress, "http://"+node.HTTPAddress)
		}
		fmt.Fprintln(w)
	}
	if err := s.print(nil, renderDevNodes); err != nil {
		return err
	}
	if options.isDemo {
		err = runDemo(s, cluster)
	} else {
		printFirstCommands(command.OutOrStdout(), cluster, executable, options.directory == "")
		superviseNodes(s, cluster)
	}
	return errors.Join(err, localcluster.StopNodes(devStopTimeout, cluster.Nodes...))
}

// checkPorts refuses another port than one that a flag asks for; only a default may be replaced by the next free port.
// first is node 1, or nil before its addresses are chosen and saved.
func (o *devOptions) checkPorts(command *cobra.Command, first *localcluster.Node) error {
	for index, flagName := range []string{"kafka-port", "peer-port", "http-port"} {
		port := []uint16{o.kafkaPort, o.peerPort, o.httpPort}[index]
		switch expected := fmt.Sprintf("127.0.0.1:%d", port); {
		case !command.Flags().Changed(flagName) || port == 0:
		case first == nil:
			listener, err := net.Listen("tcp", expected)
			if err != nil {
				return fmt.Errorf("--%s: %w", flagName, err)
			}
			listener.Close()
		default:
			if address := []string{first.KafkaAddress, first.PeerAddress, first.HTTPAddress}[index]; address != expected {
				return fmt.Errorf("--%s is %d, but node 1 has %s: --data-dir keeps the ports of its first run, and each listener needs its own", flagName, port, address)
			}
		}
	}
	return nil
}

func prepareDevDirectory(directory string) (string, error) {
	if directory == "" {
		return os.MkdirTemp("", "pacelog-dev-")
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", fmt.Errorf("--data-dir: %w", err)
	}
	return filepath.Abs(directory)
}

// startDevCluster starts the nodes and returns a session with the healthy cluster.
func startDevCluster(command *cobra.Command, cluster *localcluster.Cluster) (*session, error) {
	// The environment's connection settings are for another cluster.
	connection := &connectionFlags{timeout: devStartTimeout}
	for _, node := range cluster.Nodes {
		connection.servers = append(connection.servers, node.HTTPAddress)
	}
	client, err := connection.newAdminClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	s := &session{output: &output{command: command}, ctx: ctx, connection: connection, client: client}
	if err := localcluster.StartNodes(ctx, cluster.Nodes...); err != nil {
		return nil, err
	}
	go func() {
		for retry.Sleep(ctx, pollInterval) {
			for _, node := range cluster.Nodes {
				if !node.IsRunning() {
					cancel(fmt.Errorf("node %d exited: %s", node.ID, node.GetLogTail(1)))
				}
			}
		}
	}()
	if _, err = s.initCluster(); err == nil {
		_, err = s.waitUntilHealthy(devStartTimeout, len(cluster.Nodes))
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	s.ctx = command.Context()
	return s, nil
}

func printFirstCommands(w io.Writer, cluster *localcluster.Cluster, executable string, isTemporary bool) {
	program := quoteForShell(executable)
	if path, err := exec.LookPath("pacelog"); err == nil && path == executable {
		program = "pacelog"
	}
	fmt.Fprintln(w, "Try this in another terminal:")
	if first := cluster.Nodes[0]; first.HTTPAddress != server.DefaultHTTPAddress || first.KafkaAddress != server.DefaultKafkaAddress {
		fmt.Fprintf(w, "  export PACELOG_SERVER=http://%s\n", first.HTTPAddress)
	}
	if program != "pacelog" {
		fmt.Fprintf(w, "  pacelog() { %s \"$@\"; }\n", program)
	}
	fmt.Fprint(w, `  pacelog topic create events --policy delete
  echo hello | pacelog produce events
  pacelog consume events
  pacelog cluster status

`)
	if isTemporary {
		fmt.Fprintln(w, "Ctrl-C stops the cluster and deletes its data; --data-dir would keep it.")
	} else {
		fmt.Fprintln(w, "Ctrl-C stops the cluster and keeps its data.")
	}
}

// superviseNodes waits for Ctrl-C. It restarts no node, so that users can watch one fail.
func superviseNodes(s *session, cluster *localcluster.Cluster) {
	running := slices.Clone(cluster.Nodes)
	for retry.Sleep(s.ctx, pollInterval) {
		running = slices.DeleteFunc(running, func(node *localcluster.Node) bool {
			if node.IsRunning() {
				return false
			}
			words := node.GetCommand()
			for index, word := range words {
				words[index] = quoteForShell(word)
			}
			s.command.PrintErrf("\nNode %d exited; its log is %s. To start it again, as a process that you stop yourself:\n  %s\n", node.ID, node.GetLogPath(), strings.Join(words, " "))
			return true
		})
	}
	s.command.PrintErrln("\nStopping the cluster.")
}

var plainWordPattern = regexp.MustCompile(`^[\w./:,+-]+$`)

func quoteForShell(word string) string {
	if plainWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// shareMemoryLimit divides the default limit among the nodes, unless their environment sets one. If that default cannot
// be derived, each node reports the cause itself.
func shareMemoryLimit(cluster *localcluster.Cluster) {
	limitBytes, err := memory.DetectDefaultLimit(len(cluster.Nodes))
	if err != nil || os.Getenv(getVariableName("memory-limit")) != "" {
		return
	}
	for _, n := range cluster.Nodes {
		n.Arguments = append(n.Arguments, fmt.Sprintf("--memory-limit=%dMiB", limitBytes>>20))
	}
}
