package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
)

// link holds the conditions of the traffic from one node to another. A cut link holds its bytes and delivers
// them when it heals, as TCP does.
type link struct {
	isCut atomic.Bool
	delay atomic.Int64 // Nanoseconds.
}

// commandNode is the source of commands that use advertised addresses, such as a backup. Its links have no faults.
var commandNode = &node{}

func (n *node) getLink(destination *node) *link {
	value, _ := n.links.LoadOrStore(destination, &link{})
	return value.(*link)
}

// serveProxy forwards connections from a node's advertised address to its bound address.
func (c *cluster) serveProxy(target *node, port int) {
	listener, err := net.Listen("tcp", target.getAdvertisedAddress(port))
	mustSucceed(err)
	go func() {
		for {
			client, err := listener.Accept()
			mustSucceed(err)
			go c.forwardConnection(client, target, port)
		}
	}()
}

func (c *cluster) forwardConnection(client net.Conn, target *node, port int) {
	defer client.Close()
	start := time.Now()
	source := c.findSourceNode(client)
	if delay := time.Since(start); delay > time.Second { // On a saturated host, this is an unplanned fault.
		log.Printf("the proxy delayed a connection to %s by %v", target.getAddress(port), delay.Round(time.Millisecond))
	}
	if source == nil && port == httpPort {
		source = commandNode
	}
	if source == nil {
		return
	}
	if twin := c.twin.Load(); twin != nil && twin.id == target.id && !source.getLink(twin).isCut.Load() &&
		(source.getLink(target).isCut.Load() || rand.N(2) == 0) {
		target = twin
	}
	server, err := net.Dial("tcp", target.getAddress(port))
	if err != nil {
		return
	}
	defer server.Close()
	done := make(chan struct{}, 2)
	go copyOverLink(server, client, source.getLink(target), done)
	go copyOverLink(client, server, target.getLink(source), done)
	<-done
}

func copyOverLink(destination, source net.Conn, conditions *link, done chan<- struct{}) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 64)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for {
			count, err := source.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(time.Duration(conditions.delay.Load()))}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		for conditions.isCut.Load() {
			time.Sleep(20 * time.Millisecond)
		}
		_, _ = destination.Write(next.data) // The opposite direction's read fails too, and closes both connections.
	}
	done <- struct{}{}
}

// findSourceNode returns the node whose process owns the other end of connection, or nil.
func (c *cluster) findSourceNode(connection net.Conn) *node {
	table, err := os.ReadFile("/proc/net/tcp")
	mustSucceed(err)
	sourcePort := fmt.Sprintf(":%04X", connection.RemoteAddr().(*net.TCPAddr).Port)
	local := connection.LocalAddr().(*net.TCPAddr)
	ip := local.IP.To4()
	destination := fmt.Sprintf("%s %02X%02X%02X%02X:%04X", sourcePort, ip[3], ip[2], ip[1], ip[0], local.Port)
	_, rest, isFound := strings.Cut(string(table), destination)
	if !isFound {
		return nil
	}
	line, _, _ := strings.Cut(rest, "\n")
	socket := "socket:[" + strings.Fields(line)[6] + "]"
	for _, candidate := range c.listServers() {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", candidate.processID.Load()))
		for _, descriptor := range descriptors {
			if name, _ := os.Readlink(descriptor); name == socket {
				return candidate
			}
		}
	}
	return nil
}
