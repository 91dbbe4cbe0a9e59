package server

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowListener closes as a net.TCPListener does: only the first call of Close waits until the port is free.
type slowListener struct {
	net.Listener
	closeStarted      chan struct{}
	isClosing, isFree atomic.Bool
}

func (l *slowListener) Addr() net.Addr { return &net.TCPAddr{Port: 1} }

func (l *slowListener) Close() error {
	if l.isClosing.Swap(true) {
		return net.ErrClosed
	}
	close(l.closeStarted)
	time.Sleep(20 * time.Millisecond)
	l.isFree.Store(true)
	return nil
}

// A node that reopens binds its ports again at once.
func TestPortsAreFreeAfterACloseThatAFrontEndHasStarted(t *testing.T) {
	t.Parallel()
	var created []*slowListener
	s := &server{dependencies: Dependencies{Listen: func(string) (net.Listener, error) {
		created = append(created, &slowListener{closeStarted: make(chan struct{})})
		return created[len(created)-1], nil
	}}}
	bound, err := s.bindListeners()
	require.NoError(t, err)
	for index, listener := range []net.Listener{bound.peer, bound.kafka, bound.http} {
		go listener.Close()
		<-created[index].closeStarted
	}
	bound.close()
	for _, listener := range created {
		require.True(t, listener.isFree.Load())
	}
}
