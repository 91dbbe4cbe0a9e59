package loop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// poller serves development on macOS. poller_linux.go describes its methods.
type poller struct {
	socketSet, wakeupSet int
	events               [maxEventCount]unix.Kevent_t
}

func newPoller() (*poller, error) {
	socketSet, socketSetErr := unix.Kqueue()
	wakeupSet, wakeupSetErr := unix.Kqueue()
	p := &poller{socketSet: socketSet, wakeupSet: wakeupSet}
	if err := errors.Join(socketSetErr, wakeupSetErr); err != nil {
		p.closeDescriptors()
		return nil, err
	}
	return p, nil
}

func changeSet(set int, changes ...unix.Kevent_t) error {
	_, err := unix.Kevent(set, changes, nil, nil)
	return err
}

func takeEvents(set int, buffer []unix.Kevent_t, timeout *unix.Timespec) []unix.Kevent_t {
	for {
		if count, err := unix.Kevent(set, nil, buffer, timeout); !errors.Is(err, unix.EINTR) {
			requireSuccess("kevent", err)
			return buffer[:count]
		}
	}
}

func (p *poller) addSocket(descriptor int) error {
	return changeSet(p.socketSet,
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

func (p *poller) visitEvents(handle func(descriptor int, ready readiness)) bool {
	events := takeEvents(p.socketSet, p.events[:], &unix.Timespec{})
	for _, event := range events {
		handle(int(event.Ident), readiness{
			isReadable: event.Filter == unix.EVFILT_READ, isWritable: event.Filter == unix.EVFILT_WRITE, isInterrupted: event.Flags&unix.EV_EOF != 0,
		})
	}
	return len(events) == len(p.events)
}

func (p *poller) addWakeup(event unix.Kevent_t) {
	event.Flags = unix.EV_ADD | unix.EV_ONESHOT
	requireSuccess("kevent", changeSet(p.wakeupSet, event))
}

func (p *poller) watchInput() {
	p.addWakeup(unix.Kevent_t{Ident: uint64(p.socketSet), Filter: unix.EVFILT_READ})
}

func (p *poller) setTimer(delay time.Duration) {
	p.addWakeup(unix.Kevent_t{Filter: unix.EVFILT_TIMER, Fflags: unix.NOTE_NSECONDS, Data: int64(delay)})
}

func (p *poller) serveWakeups(wake func(hasInput bool)) {
	var buffer [1]unix.Kevent_t
	for {
		for _, event := range takeEvents(p.wakeupSet, buffer[:], nil) {
			if event.Filter == unix.EVFILT_USER {
				return
			}
			wake(event.Filter == unix.EVFILT_READ)
		}
	}
}

func (p *poller) stopWakeups() {
	p.addWakeup(unix.Kevent_t{Filter: unix.EVFILT_USER})
	requireSuccess("kevent", changeSet(p.wakeupSet, unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER}))
}

func (p *poller) closeDescriptors() {
	_ = unix.Close(p.socketSet)
	_ = unix.Close(p.wakeupSet)
}

func readSocket(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

func writeSocket(descriptor int, buffer []byte) (int, error) { return unix.Write(descriptor, buffer) }

func sleepPrecisely(delay time.Duration) { time.Sleep(delay) }

const peerCloseEvent = unix.POLLHUP
