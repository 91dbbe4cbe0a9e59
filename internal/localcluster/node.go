package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"pacelog/internal/ids"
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
	process *process // the latest, which may have exited
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error // set before exited is closed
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

// GetCleanEnvironment returns this process's environment without its PACELOG_ settings, which describe
// another node or cluster.
func GetCleanEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "PACELOG_") })
}

// Start starts the node's process and returns without waiting for it to serve. The process is killed if
// the calling process dies.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return fmt.Errorf("node %d is already running", n.ID)
	}
	if err := os.MkdirAll(n.GetDataDirectory(), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.GetLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	arguments := n.GetCommand()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = GetCleanEnvironment()
	// A process group of its own keeps the terminal's Ctrl-C away: the caller decides how nodes stop.
	command.SysProcAttr = newProcessAttributes()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %d: %w", n.ID, err)
	}
	started := &process{command: command, exited: make(chan struct{})}
	go func() {
		started.err = command.Wait()
		close(started.exited)
	}()
	n.process = started
	return nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a live, possibly paused, process.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// GetProcessID returns the ID of the node's latest process, or 0 if it was never started.
func (n *Node) GetProcessID() int {
	if latest := n.getProcess(); latest != nil {
		return latest.command.Process.Pid
	}
	return 0
}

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
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %d does not listen on %s: %w", n.ID, n.HTTPAddress, ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Signal sends a signal to the node's process.
func (n *Node) Signal(signal syscall.Signal) error {
	latest := n.getProcess()
	if !latest.isRunning() {
		return fmt.Errorf("node %d is not running", n.ID)
	}
	return latest.command.Process.Signal(signal)
}

// Kill ends the node's process, if it has one, with SIGKILL, and waits for its exit.
func (n *Node) Kill() {
	if latest := n.getProcess(); latest != nil {
		_ = latest.command.Process.Kill() // fails only if the process has exited
		<-latest.exited
	}
}

// Stop sends SIGTERM and waits for the exit. It fails if the exit code is not 0, or if the process had to
// be killed at timeout.
func (n *Node) Stop(timeout time.Duration) error {
	latest := n.getProcess()
	if err := errors.Join(n.Signal(syscall.SIGCONT), n.Signal(syscall.SIGTERM)); err != nil {
		return err
	}
	select {
	case <-latest.exited:
		if latest.err != nil {
			return fmt.Errorf("node %d stopped with %w: %s", n.ID, latest.err, n.GetLogTail(1))
		}
		return nil
	case <-time.After(timeout):
		n.Kill()
		return fmt.Errorf("node %d was killed: it did not exit within %s of SIGTERM", n.ID, timeout)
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
