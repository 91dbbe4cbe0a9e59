package main

import (
	"context"
	"strconv"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/loadgen"
)

// pacelogSystem is a pacelog binary with default settings.
type pacelogSystem struct {
	kafkaCluster
	path string
}

func (*pacelogSystem) getFeatures() features { return hasReads | hasBatches | hasRecovery }

func (s *pacelogSystem) configureNodes(_ context.Context, c *cluster) error {
	for node := range c.nodeCount {
		c.commands[node] = []string{
			s.path, "serve", "--insecure", "--node-id", strconv.Itoa(node + 1), "--rack", getRackName(node),
			"--data-dir", c.getDataDirectory(node), "--seeds", strings.Join(c.getAddresses(peerPort)[:rackCount], ","),
			"--kafka-addr", c.getAddress(node, clientPort), "--peer-addr", c.getAddress(node, peerPort), "--http-addr", c.getAddress(node, httpPort),
		}
	}
	return nil
}

func (s *pacelogSystem) openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error) {
	client := api.NewClient("http://"+c.getAddress(0, httpPort), httpClient)
	err := waitUntil(ctx, setupTimeout, func(ctx context.Context) error {
		_, err := client.InitCluster(ctx, api.InitRequest{})
		return err
	})
	if err == nil {
		err = s.createTopic(ctx, c, nil)
	}
	if err != nil {
		return nil, err
	}
	return openKafkaDriver(ctx, c, true)
}

func (s *pacelogSystem) checkInStep(ctx context.Context, c *cluster, restarted []int) error {
	for _, node := range restarted {
		if err := c.getHTTP(ctx, node, "/readyz", nil); err != nil {
			return err
		}
	}
	return s.kafkaCluster.checkInStep(ctx, c, restarted)
}
