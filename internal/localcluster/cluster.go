// Package localcluster starts and stops the node processes of a cluster on loopback.
package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

const (
	layoutFileName = "cluster.json"
	maxSeedCount   = 3
)

// Options describes a cluster.
type Options struct {
	// Directory holds each node's data directory and log, and the addresses for a later Open.
	Directory string
	// Command is the program and its leading arguments; the flags of `pacelog serve` are appended.
	Command []string
	// ConfigureNode, if set, may change each new node's addresses and command line.
	ConfigureNode func(*Node)
	// NodeCount nodes, with IDs from 1, are assigned to RackCount racks in turn.
	NodeCount, RackCount int
	// The search for free ports starts at these; 0 means a random port.
	FirstKafkaPort, FirstPeerPort, FirstHTTPPort int
}

// Cluster is a set of node processes. AddNode and Close must not run concurrently with other methods.
type Cluster struct {
	Nodes []*Node // the node with ID n is at index n-1

	options      Options
	seeds        []string
	reservations []io.Closer
}

// Open reserves the addresses of a cluster and starts no process. If options.Directory already holds a
// cluster, its nodes and addresses are used, whatever options.NodeCount is.
func Open(options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	err := c.loadLayout()
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
		for index := 0; index < options.NodeCount && err == nil; index++ {
			_, err = c.AddNode(fmt.Sprintf("rack-%d", index%options.RackCount+1))
		}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	for _, node := range c.Nodes[:min(len(c.Nodes), maxSeedCount)] {
		c.seeds = append(c.seeds, node.PeerAddress)
	}
	return c, nil
}

func (c *Cluster) loadLayout() error {
	path := filepath.Join(c.options.Directory, layoutFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var nodes []*Node
	if err := json.Unmarshal(content, &nodes); err != nil || len(nodes) == 0 || slices.Contains(nodes, nil) {
		return fmt.Errorf("%s is not the node list of a local cluster", path)
	}
	c.Nodes = nodes
	for _, node := range nodes {
		node.cluster = c
		for _, address := range []string{node.KafkaAddress, node.PeerAddress, node.HTTPAddress} {
			reservation, err := reserveExactAddress(address)
			if err != nil {
				return fmt.Errorf("node %d of %s needs the address %s; is that cluster already running? (%w)", node.ID, c.options.Directory, address, err)
			}
			c.reservations = append(c.reservations, reservation)
		}
	}
	return nil
}

// AddNode reserves addresses for a node with the next ID. It does not start the node.
func (c *Cluster) AddNode(rack string) (*Node, error) {
	var addresses []string
	for _, firstPort := range []int{c.options.FirstKafkaPort, c.options.FirstPeerPort, c.options.FirstHTTPPort} {
		address, reservation, err := ReserveAddress(firstPort)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
		c.reservations = append(c.reservations, reservation)
	}
	node := &Node{
		ID: ids.Node(len(c.Nodes) + 1), Rack: rack, cluster: c,
		KafkaAddress: addresses[0], PeerAddress: addresses[1], HTTPAddress: addresses[2],
	}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(node)
	}
	c.Nodes = append(c.Nodes, node)
	content, err := json.MarshalIndent(c.Nodes, "", "  ")
	if err != nil {
		return nil, err
	}
	return node, vfs.ReplaceFile(filepath.Join(c.options.Directory, layoutFileName), content, 0o600)
}

// GetRack returns the nodes of a rack.
func (c *Cluster) GetRack(rack string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Rack != rack })
}

// GetKafkaAddresses returns every node's Kafka address.
func (c *Cluster) GetKafkaAddresses() []string {
	var addresses []string
	for _, node := range c.Nodes {
		addresses = append(addresses, node.KafkaAddress)
	}
	return addresses
}

// StartNodes starts nodes together and waits until each accepts connections.
func StartNodes(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := node.WaitUntilListening(ctx); err != nil {
			return err
		}
	}
	return nil
}

// StopNodes stops the running ones among nodes together, as Node.Stop does.
func StopNodes(timeout time.Duration, nodes ...*Node) error {
	errs := make([]error, len(nodes))
	var stops sync.WaitGroup
	for index, node := range nodes {
		if node.IsRunning() {
			stops.Go(func() { errs[index] = node.Stop(timeout) })
		}
	}
	stops.Wait()
	return errors.Join(errs...)
}

// Close kills the nodes that still run and releases the addresses. It deletes no file.
func (c *Cluster) Close() {
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, reservation := range c.reservations {
		reservation.Close()
	}
}
