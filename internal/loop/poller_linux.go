package loop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller reports the sockets that are ready, and wakes an idle loop.
//
// The Go runtime polls only the wakeup set, which holds the timer and, while input is watched, the socket set. A
// packet that arrives at any other time therefore wakes no thread.
type poller struct {
	socketSet, wakeupSet, timer int
	wakeupFile                  *os.File // owns wakeupSet
	events                      [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	socketSet, socketSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeupSet, wakeupSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(socketSetErr, wakeupSetErr, timerErr)
	if err == nil {
		err = errors.Join(
			controlSet(wakeupSet, unix.EPOLL_CTL_ADD, socketSet, unix.EPOLLONESHOT),
			controlSet(wakeupSet, unix.EPOLL_CTL_ADD, timer, unix.EPOLLIN|unix.EPOLLET),
			unix.SetNonblock(wakeupSet, true), // makes os.NewFile register it with the runtime
		)
	}
	p := &poller{socketSet: socketSet, wakeupSet: wakeupSet, timer: timer, wakeupFile: os.NewFile(uintptr(wakeupSet), "epoll")}
	if err == nil {
		err = p.wakeupFile.SetReadDeadline(time.Time{}) // fails if the runtime could not register it
	}
	if err != nil {
		p.stopWakeups()
		p.closeDescriptors()
		return nil, err
	}
	return p, nil
}

func controlSet(set, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// addSocket registers descriptor until it is closed.
func (p *poller) addSocket(descriptor int) error {
	return controlSet(p.socketSet, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN|unix.EPOLLPRI|unix.EPOLLRDHUP|unix.EPOLLOUT|unix.EPOLLET)
}

// visitEvents calls handle for the sockets that have become ready, and reports whether there may be more.
func (p *poller) visitEvents(handle func(descriptor int, ready readiness)) bool {
	events := takeEvents(p.socketSet, p.events[:])
	for _, event := range events {
		const failures = unix.EPOLLHUP | unix.EPOLLERR
		const interruptions = failures | unix.EPOLLRDHUP | unix.EPOLLPRI
		handle(int(event.Fd), readiness{
			isReadable:    event.Events&(unix.EPOLLIN|interruptions) != 0,
			isWritable:    event.Events&(unix.EPOLLOUT|failures) != 0,
			isInterrupted: event.Events&interruptions != 0,
		})
	}
	return len(events) == len(p.events)
}

// watchInput makes the next ready socket cause one wakeup.
func (p *poller) watchInput() {
	requireSuccess("epoll_ctl", controlSet(p.wakeupSet, unix.EPOLL_CTL_MOD, p.socketSet, unix.EPOLLIN|unix.EPOLLONESHOT))
}

// setTimer causes one wakeup after delay, which is positive, instead of that of the previous call.
func (p *poller) setTimer(delay time.Duration) {
	requireSuccess("timerfd_settime", unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil))
}

// serveWakeups calls wake for each wakeup until stopWakeups.
func (p *poller) serveWakeups(wake func(hasInput bool)) {
	raw, _ := p.wakeupFile.SyscallConn() // fails only for a nil file
	var buffer [2]unix.EpollEvent
	_ = raw.Read(func(uintptr) bool { // ends with the error of stopWakeups
		if events := takeEvents(p.wakeupSet, buffer[:]); len(events) > 0 {
			wake(len(events) == 2 || int(events[0].Fd) == p.socketSet)
		}
		return false
	})
}

func (p *poller) stopWakeups() { _ = p.wakeupFile.Close() }

func (p *poller) closeDescriptors() {
	_ = unix.Close(p.socketSet)
	_ = unix.Close(p.timer)
}

// The calls below never block. They bypass the runtime's accounting of system calls, which wakes its monitor thread.

func takeEvents(set int, buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno == unix.EINTR {
		return takeEvents(set, buffer)
	} else if errno != 0 {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", set, errno))
	}
	return buffer[:count]
}

func readSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, buffer, unix.MSG_NOSIGNAL)
}

func transferBytes(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := syscall.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// sleepPrecisely blocks the thread. A signal may end it early.
func sleepPrecisely(delay time.Duration) {
	timeout := unix.NsecToTimespec(int64(delay))
	_ = unix.Nanosleep(&timeout, nil)
}

const peerCloseEvent = unix.POLLRDHUP
