package localcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/retry"
)

// Node is one server of a Cluster. Its addresses stay the same across restarts. Its methods are safe for
// concurrent use.
type Node struct {
	ID           ids.Node `json:"id"`
	Rack         string   `json:"rack"`
	KafkaAddress string   `json:"kafka_address"`
	PeerAddress  string   `json:"peer_address"`
	HTTPAddress  string   `json:"http_address"`
	// CommandPrefix precedes Options.Command, and Arguments follow it.
	CommandPrefix []string `json:"-"`
	Arguments     []string `json:"-"`

	cluster *Cluster
	mutex   sync.Mutex
	process *Process // the latest, which may have exited
}

// GetDataDirectory returns the node's --data-dir.
func (n *Node) GetDataDirectory() string {
	return filepath.Join(n.cluster.options.Directory, fmt.Sprintf("node-%d", n.ID))
}

// GetLogPath returns the file that collects the output of all of the node's processes.
func (n *Node) GetLogPath() string { return n.GetDataDirectory() + ".log" }

// GetCommand returns the command line that Start runs.
func (n *Node) GetCommand() []string {
	return slices.Concat(n.CommandPrefix, n.cluster.options.Command, n.Arguments, []string{
		"--node-id", strconv.Itoa(int(n.ID)), "--rack", n.Rack, "--data-dir", n.GetDataDirectory(),
		"--seeds", strings.Join(n.cluster.seeds, ","),
		"--kafka-addr", n.KafkaAddress, "--peer-addr", n.PeerAddress, "--http-addr", n.HTTPAddress,
	})
}

// Start starts the node's process and returns without waiting for it to serve. The process is killed if
// the calling process dies.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.IsRunning() {
		return fmt.Errorf("node %d is already running", n.ID)
	}
	if err := os.MkdirAll(n.GetDataDirectory(), 0o700); err != nil {
		return err
	}
	started, err := StartProcess(n.GetCommand(), n.GetLogPath())
	if err != nil {
		return fmt.Errorf("start node %d: %w", n.ID, err)
	}
	n.process = started
	return nil
}

func (n *Node) getProcess() *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a live, possibly paused, process.
func (n *Node) IsRunning() bool { return n.getProcess().IsRunning() }

// GetProcessID returns the ID of the node's latest process, or 0 if it was never started.
func (n *Node) GetProcessID() int { return n.getProcess().GetID() }

// WaitUntilListening waits until the node accepts connections, or fails if its process exits.
func (n *Node) WaitUntilListening(ctx context.Context) error {
	for {
		if !n.IsRunning() {
			return fmt.Errorf("node %d exited: %s", n.ID, n.GetLogTail(1))
		}
		// The HTTP address is bound last.
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", n.HTTPAddress); err == nil {
			return connection.Close()
		}
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("node %d does not listen on %s: %w", n.ID, n.HTTPAddress, ctx.Err())
		}
	}
}

// GetLogTail returns the last lineCount lines of the node's log, or the error of reading it.
func (n *Node) GetLogTail(lineCount int) string {
	content, err := os.ReadFile(n.GetLogPath())
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
