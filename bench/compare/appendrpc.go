package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"pacelog/bench/internal/appendrpc"
	"pacelog/internal/loadgen"
)

// getServerCommand returns the arguments that the floor program and the Dragonboat server share.
func getServerCommand(path string, c *cluster, node int) []string {
	return []string{
		path, "-node", strconv.Itoa(node), "-peers", strings.Join(c.getAddresses(peerPort), ","),
		"-listen", c.getAddress(node, clientPort), "-data-dir", c.getDataDirectory(node),
	}
}

type floorSystem struct{ path string }

func (*floorSystem) getFeatures() features { return 0 }

func (s *floorSystem) configureNodes(_ context.Context, c *cluster) error {
	for node := range c.nodeCount {
		c.commands[node] = getServerCommand(s.path, c, node)
	}
	return nil
}

func (*floorSystem) openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error) {
	for _, address := range c.getAddresses(clientPort) {
		err := waitUntil(ctx, setupTimeout, func(ctx context.Context) error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return err
			}
			return conn.Close()
		})
		if err != nil {
			return nil, err
		}
	}
	leaders := make([]int, c.groupCount)
	for group := range leaders {
		leaders[group] = appendrpc.GetReplicas(group)[0]
	}
	return appendrpc.NewDriver(ctx, c.getAddresses(clientPort), leaders), nil
}

func (*floorSystem) checkInStep(context.Context, *cluster, []int) error { return errors.ErrUnsupported }

type dragonboatSystem struct{ path string }

func (*dragonboatSystem) getFeatures() features { return hasRecovery }

func (s *dragonboatSystem) configureNodes(_ context.Context, c *cluster) error {
	for node := range c.nodeCount {
		c.commands[node] = append(getServerCommand(s.path, c, node), "-http", c.getAddress(node, httpPort), "-groups", strconv.Itoa(c.groupCount))
	}
	return nil
}

func (*dragonboatSystem) openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error) {
	leaders := slices.Repeat([]int{-1}, c.groupCount)
	err := waitUntil(ctx, setupTimeout, func(ctx context.Context) error {
		for node := range c.nodeCount {
			var statuses map[int]appendrpc.ReplicaStatus
			if err := c.getHTTP(ctx, node, "/", &statuses); err != nil {
				return err
			}
			for group, status := range statuses {
				if leaders[group] = status.Leader; status.Leader < 0 {
					return fmt.Errorf("node %d knows no leader of group %d", node, group)
				}
			}
		}
		return nil
	})
	return appendrpc.NewDriver(ctx, c.getAddresses(clientPort), leaders), err
}

func (*dragonboatSystem) checkInStep(ctx context.Context, c *cluster, restarted []int) error {
	return checkPositions(ctx, c, restarted, func(node int) (map[string]int64, error) {
		var statuses map[string]appendrpc.ReplicaStatus
		err := c.getHTTP(ctx, node, "/", &statuses)
		positions := map[string]int64{}
		for group, status := range statuses {
			positions[group] = status.AppliedIndex
		}
		return positions, err
	})
}
