package localcluster

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// Process is a child process, which may have exited. A nil Process is one that was never started.
type Process struct {
	command  *exec.Cmd
	exited   chan struct{}
	err      error // set before exited is closed
	isPaused atomic.Bool
}

// GetCleanEnvironment returns this process's environment without its PACELOG_ settings, which describe
// another node or cluster.
func GetCleanEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "PACELOG_") })
}

// StartProcess runs a command line and appends its output to logPath. On Linux, the process is killed if the
// calling process dies.
func StartProcess(arguments []string, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = GetCleanEnvironment()
	// A process group of its own keeps the terminal's Ctrl-C away: the caller decides how the process stops.
	command.SysProcAttr = newProcessAttributes()
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{command: command, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// IsRunning is also true of a paused process.
func (p *Process) IsRunning() bool {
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

// GetID returns the process ID, or 0 if the process was never started.
func (p *Process) GetID() int {
	if p == nil {
		return 0
	}
	return p.command.Process.Pid
}

// SendSignal returns os.ErrProcessDone unless the process is running.
func (p *Process) SendSignal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return os.ErrProcessDone
	}
	return p.command.Process.Signal(signal)
}

// KillProcesses sends SIGKILL to all processes, and then waits for their exits.
func KillProcesses(processes ...*Process) {
	for _, p := range processes {
		_ = p.SendSignal(syscall.SIGKILL) // fails only if the process is not running
	}
	for _, p := range processes {
		if p != nil {
			<-p.exited
		}
	}
}
