package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"pacelog/internal/ids"
)

const (
	// dialTimeout covers one lost SYN and a TLS handshake. A new dial then beats the kernel's backoff.
	dialTimeout = 2 * time.Second
	// The first retries are quick, because a dying process may close its listener after its connections.
	minBackoff = 4 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// maxHandshakeCount bounds the accepted connections that have not finished their handshake. At the
	// bound, new connections wait in the listener's backlog.
	maxHandshakeCount = 1024
)

// waitForBackoff returns false if the network closes first.
func (t *TCP) waitForBackoff(failureCount int) bool {
	select {
	case <-time.After(min(minBackoff<<min(failureCount, 10), maxBackoff)):
		return true
	case <-t.openContext.Done():
		return false
	}
}

func (t *TCP) acceptConnections() {
	handshakes := make(chan struct{}, maxHandshakeCount)
	for failureCount := 0; ; {
		var c *connection
		conn, err := t.config.Listener.Accept()
		if err == nil {
			c, err = t.newConnection(conn, "")
		}
		if err != nil {
			t.logFailure(t.config.AdvertisedAddress, err)
			if failureCount++; errors.Is(err, net.ErrClosed) || !t.waitForBackoff(failureCount) {
				return
			}
			continue
		}
		failureCount = 0
		handshakes <- struct{}{}
		t.goroutines.Go(func() {
			_ = t.startConnection(c, maxHandshakeTimeout) // Logged there; the peer redials.
			<-handshakes
		})
	}
}

func (t *TCP) dialConnection(address string) (*connection, error) {
	ctx, cancel := context.WithTimeout(t.openContext, dialTimeout)
	defer cancel()
	conn, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return t.newConnection(conn, address)
}

func (t *TCP) dialOnce(address string, expectedNode ids.Node, lane Lane, failureCount int) error {
	c, err := t.dialConnection(address)
	if err != nil {
		t.logFailure(address, err)
		return err
	}
	c.expectedNode, c.lane = expectedNode, lane
	return t.startConnection(c, min(minHandshakeTimeout<<min(failureCount, 10), maxHandshakeTimeout))
}

// dialSeed dials address until the node there is known, and then leaves it to that peer's dialer.
func (t *TCP) dialSeed(address string) {
	for failureCount := 0; ; failureCount++ {
		_ = t.dialOnce(address, ids.NoNode, Control, failureCount) // Logged there.
		if node := t.GetSeedNode(address); node != ids.NoNode {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			p := t.ensurePeer(node)
			p.learnedAddress = cmp.Or(p.learnedAddress, address)
			t.startDialers(p)
			return
		}
		if !t.waitForBackoff(failureCount) {
			return
		}
	}
}

// getDialAddress returns "" if the lane needs no dial. It requires the mutex.
func (t *TCP) getDialAddress(p *peer, lane Lane) string {
	slot := &p.lanes[lane]
	switch {
	case t.handler == nil || t.isClosed() || p.node == t.config.NodeID:
		return ""
	case slot.connection != nil || !slot.isUsed || lane != Control && !p.isConnected():
		return ""
	case lane == Control && slot.failureCount%2 == 1: // Either address may be outdated.
		return cmp.Or(p.configuredAddress, p.learnedAddress)
	}
	return cmp.Or(p.learnedAddress, p.configuredAddress)
}

// startDialers requires the mutex.
func (t *TCP) startDialers(p *peer) {
	for lane := range LaneCount {
		if slot := &p.lanes[lane]; !slot.isDialing && t.getDialAddress(p, lane) != "" {
			slot.isDialing = true
			t.goroutines.Go(func() { t.dialLane(p, lane) })
		}
	}
}

func (t *TCP) dialLane(p *peer, lane Lane) {
	for {
		t.mutex.Lock()
		address, failureCount := t.getDialAddress(p, lane), p.lanes[lane].failureCount
		p.lanes[lane].isDialing = address != ""
		t.mutex.Unlock()
		if address == "" {
			return
		}
		if err := t.dialOnce(address, p.node, lane, failureCount); err != nil {
			t.waitForBackoff(t.recordDialFailure(p, lane, address, err))
		}
	}
}

// recordDialFailure returns the number of earlier failures in a row.
func (t *TCP) recordDialFailure(p *peer, lane Lane, address string, err error) int {
	t.mutex.Lock()
	slot := &p.lanes[lane]
	failureCount := slot.failureCount
	if slot.connection == nil && !errors.Is(err, errRedundant) {
		slot.queue = nil
	}
	slot.failureCount++
	p.mismatch, p.hasDialFailed = nil, p.hasDialFailed || !errors.Is(err, errRedundant)
	if errors.Is(err, errForeignCluster) || errors.Is(err, errIncompatibleProtocol) {
		p.mismatch = err
	}
	lostSerial, isLearnedAddress := p.lostSerial, address == p.learnedAddress
	// A refusal at an outdated address says nothing about the peer.
	if lane == Control && (isLearnedAddress || p.learnedAddress == "") {
		p.isRefusingDials = isRefusal(err) && !p.isConnected()
	}
	t.mutex.Unlock()
	if lostSerial != 0 && isLearnedAddress && isRefusal(err) {
		t.reportRefusal(p, lostSerial)
	} else if lane == Control && isRefusal(err) {
		t.reportInitialRefusal(p)
	}
	return failureCount
}

// MayBeReachable implements Network.
func (t *TCP) MayBeReachable(node ids.Node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[node]
	return p != nil && (p.isConnected() || p.lanes[Control].isDialing && !p.hasDialFailed)
}

// IsRefusingDials implements Network.
func (t *TCP) IsRefusingDials(node ids.Node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[node]
	return p != nil && p.isRefusingDials
}
