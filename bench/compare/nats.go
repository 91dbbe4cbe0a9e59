package main

import (
	"context"
	"fmt"
	"strings"

	"pacelog/bench/internal/natsdriver"
	"pacelog/internal/loadgen"
)

// natsConfig states a store limit, because the default derives from the free space at startup.
const natsConfig = `server_name: %q
listen: %q
http: %q
server_tags: [%q]
jetstream { store_dir: %q, sync_interval: always, unique_tag: "rack-", max_file_store: 1TB }
cluster { name: bench, listen: %q, routes: ["nats://%s"] }
`

// natsSystem is NATS JetStream with an fsync per write.
type natsSystem struct{ path string }

func (*natsSystem) getFeatures() features { return hasReads | hasRecovery }

func getNATSName(node int) string { return fmt.Sprint("node-", node) }

func (s *natsSystem) configureNodes(_ context.Context, c *cluster) error {
	for node := range c.nodeCount {
		path, err := c.writeConfig(node, fmt.Sprintf(natsConfig, getNATSName(node), c.getAddress(node, clientPort), c.getAddress(node, httpPort),
			getRackName(node), c.getDataDirectory(node), c.getAddress(node, peerPort), strings.Join(c.getAddresses(peerPort), `", "nats://`)))
		if err != nil {
			return err
		}
		c.commands[node] = []string{s.path, "--config", path}
	}
	return nil
}

func (*natsSystem) openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error) {
	urls := map[string]string{}
	for node := range c.nodeCount {
		urls[getNATSName(node)] = "nats://" + c.getAddress(node, clientPort)
		if err := waitUntil(ctx, setupTimeout, func(ctx context.Context) error { return c.getHTTP(ctx, node, "/healthz", nil) }); err != nil {
			return nil, err
		}
	}
	return natsdriver.Open(ctx, urls, c.groupCount)
}

func (*natsSystem) checkInStep(ctx context.Context, c *cluster, restarted []int) error {
	return checkPositions(ctx, c, restarted, func(node int) (map[string]int64, error) {
		var report struct {
			Accounts []struct {
				Streams []struct {
					Name  string `json:"name"`
					State struct {
						LastSequence int64 `json:"last_seq"`
					} `json:"state"`
				} `json:"stream_detail"`
			} `json:"account_details"`
		}
		err := c.getHTTP(ctx, node, "/jsz?accounts=true&streams=true", &report)
		positions := map[string]int64{}
		for _, account := range report.Accounts {
			for _, stream := range account.Streams {
				positions[stream.Name] = stream.State.LastSequence
			}
		}
		return positions, err
	})
}
