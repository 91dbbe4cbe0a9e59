package server

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
)

type listeners struct{ peer, kafka, http, externalKafka net.Listener }

// sharedListener makes every call of Close wait until the port is free. A front end closes its listener on another
// goroutine, and a second Close of a net.TCPListener returns at once, so a node that reopens could find its port in use.
type sharedListener struct {
	net.Listener
	closeOnce func() error
}

func (l *sharedListener) Close() error { return l.closeOnce() }

// bindListeners binds all addresses or none. It writes the chosen ports and the default advertised
// addresses to the configuration, so that a later call binds the same ones.
func (s *server) bindListeners() (*listeners, error) {
	bound := &listeners{}
	targets := [...]*net.Listener{&bound.peer, &bound.kafka, &bound.http, &bound.externalKafka}
	for index, e := range s.config.getEndpoints() {
		listener, err := s.dependencies.Listen(*e.address)
		if err != nil {
			bound.close()
			if systemErr := new(os.SyscallError); errors.As(err, &systemErr) {
				err = systemErr.Err
			}
			return nil, fmt.Errorf("--%s %s: %w", e.flagName, *e.address, err)
		}
		*targets[index] = &sharedListener{listener, sync.OnceValue(listener.Close)}
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		*e.address = net.JoinHostPort(getHost(*e.address), port)
		if *e.advertisedAddress == "" {
			*e.advertisedAddress = *e.address
		}
	}
	return bound, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.kafka, l.http, l.externalKafka} {
		if listener != nil {
			listener.Close()
		}
	}
}

// getPort returns 0 for an empty or invalid address.
func getPort(address string) int {
	_, port, _ := splitAddress(address)
	return int(port)
}

// getHost returns the host of a validated address.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
