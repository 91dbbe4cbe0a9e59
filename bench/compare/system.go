package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
)

const (
	setupTimeout = 90 * time.Second
	pollInterval = 100 * time.Millisecond
	// maxLag is how far behind the other replicas a replica may be and count as in step.
	maxLag = 500 * time.Millisecond
)

// features is a set of what a system or its driver can do.
type features uint8

const (
	hasReads features = 1 << iota
	hasBatches
	hasRecovery
	// hasCompiler marks a server that needs heavy load to be compiled before a rate search.
	hasCompiler
)

func (f features) includes(other features) bool { return f&other == other }

// system is a server under test. A value serves one trial.
type system interface {
	getFeatures() features
	// configureNodes fills in the cluster's commands.
	configureNodes(ctx context.Context, c *cluster) error
	// openDriver creates the groups on the started nodes. The driver's connections end with ctx.
	openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error)
	// checkInStep returns nil if all replicas of the restarted nodes are in step.
	checkInStep(ctx context.Context, c *cluster, restarted []int) error
}

func getSystems(o *options) map[string]system {
	getPath := func(name string) string { return filepath.Join(o.buildDirectory, name) }
	return map[string]system{
		"pacelog":           &pacelogSystem{path: getPath("pacelog")},
		"baseline":          &pacelogSystem{path: o.baselinePath},
		"kafka":             &kafkaSystem{options: o},
		"kafka-quota":       &kafkaSystem{options: o, hasQuota: true},
		"kafka-zstd":        &kafkaSystem{options: o, isCompressed: true},
		"kafka-zstd-quota":  &kafkaSystem{options: o, isCompressed: true, hasQuota: true},
		"kafka-fsync":       &kafkaSystem{options: o, isSynced: true},
		"kafka-fsync-quota": &kafkaSystem{options: o, isSynced: true, hasQuota: true},
		"nats":              &natsSystem{path: getPath("nats-server")},
		"dragonboat":        &dragonboatSystem{path: getPath("dragonboat")},
		"floor":             &floorSystem{path: getPath("floor")},
	}
}

// waitUntil repeats check until it returns nil, and returns its last error at timeout.
func waitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// getHTTP requires status 200, and decodes the body as JSON unless target is nil.
func (c *cluster) getHTTP(ctx context.Context, node int, path string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.getAddress(node, httpPort)+path, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	if target == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(target)
}

// httpClient ignores proxy settings, because it only calls the nodes.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// checkPositions is checkInStep for a system that reports a position per replica. The restarted nodes
// must reach, within maxLag, the highest position that any node reports now.
func checkPositions(ctx context.Context, c *cluster, restarted []int, getPositions func(node int) (map[string]int64, error)) error {
	reports := make([]map[string]int64, c.nodeCount)
	var requests errgroup.Group
	for node := range reports {
		requests.Go(func() (err error) {
			reports[node], err = getPositions(node)
			return err
		})
	}
	if err := errors.Join(requests.Wait(), sleep(ctx, maxLag)); err != nil {
		return err
	}
	targets := map[string]int64{}
	for _, report := range reports {
		for group, position := range report {
			targets[group] = max(targets[group], position)
		}
	}
	replicaCount := 0
	for _, node := range restarted {
		report, err := getPositions(node)
		if err != nil {
			return err
		}
		for group, position := range report {
			if position >= targets[group] {
				replicaCount++
			}
		}
	}
	// A rack holds one replica of every group.
	if replicaCount < c.groupCount {
		return fmt.Errorf("%d of %d replicas are in step", replicaCount, c.groupCount)
	}
	return nil
}
