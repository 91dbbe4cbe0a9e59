package localcluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// Signal sends a signal to the node's process.
func (n *Node) Signal(signal syscall.Signal) error {
	if err := n.getProcess().SendSignal(signal); err != nil {
		return fmt.Errorf("signal node %d: %w", n.ID, err)
	}
	return nil
}

// Kill ends the node's process, if it has one, with SIGKILL, and waits for its exit.
func (n *Node) Kill() { KillProcesses(n.getProcess()) }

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

// SetPaused sends SIGSTOP or SIGCONT. The node's next process starts without a pause.
func (n *Node) SetPaused(isPaused bool) error {
	if latest := n.getProcess(); latest != nil {
		latest.isPaused.Store(isPaused)
	}
	if isPaused {
		return n.Signal(syscall.SIGSTOP)
	}
	return n.Signal(syscall.SIGCONT)
}

// IsPaused returns the last argument of SetPaused for the node's latest process.
func (n *Node) IsPaused() bool {
	latest := n.getProcess()
	return latest != nil && latest.isPaused.Load()
}

// WipeData kills the node and deletes its data directory.
func (n *Node) WipeData() error {
	n.Kill()
	return os.RemoveAll(n.GetDataDirectory())
}
