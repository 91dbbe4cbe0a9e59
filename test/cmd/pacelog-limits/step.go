package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/localcluster"
	"pacelog/internal/retry"
)

const (
	nodeCount    = 3
	setupTimeout = 2 * time.Minute
	downtime     = time.Second
	pollInterval = 250 * time.Millisecond
	// A cluster has recovered once it is healthy and the bystander's p99 over recoveryWindow is below recoveredLatency.
	recoveryWindow   = time.Second
	recoveredLatency = 100 * time.Millisecond
)

// step is one amount of one limit on a cluster of its own.
type step struct {
	*options
	limit       *limit
	memoryLimit string
	percentage  float64
	amount      int

	cluster    *localcluster.Cluster
	httpClient *http.Client
	kafka      *kafkaClient
	result     result

	reachedAmount             atomic.Int64
	successCount, errorCount  atomic.Int64 // of the sustained load
	firstRefusal, latestError atomic.Pointer[failure]
}

func (s *step) run(ctx context.Context) error {
	directory, err := os.MkdirTemp(s.directory, "limits-"+s.limit.name+"-")
	if err != nil {
		return err
	}
	if !s.keepsFiles {
		defer os.RemoveAll(directory)
	}
	s.cluster, err = localcluster.Open(localcluster.Options{
		Directory: directory, Command: []string{s.binary, "serve", "--memory-limit", s.memoryLimit}, NodeCount: nodeCount, RackCount: nodeCount,
	})
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	s.httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	defer s.httpClient.CloseIdleConnections()
	if s.kafka, err = newKafkaClient(s.cluster.GetKafkaAddresses()); err != nil {
		return err
	}
	defer s.kafka.Close()
	load, err := s.setUp(ctx)
	if err != nil {
		return err
	}
	probe, err := startBystander(ctx, s.cluster.GetKafkaAddresses())
	if err != nil {
		return err
	}
	defer probe.stop()
	return s.measure(ctx, load, probe)
}

func (s *step) setUp(ctx context.Context) (workload, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := localcluster.StartNodes(ctx, s.cluster.Nodes...); err != nil {
		return workload{}, err
	}
	if _, err := s.getAdminClient().InitCluster(ctx, api.InitRequest{TimeoutSeconds: setupTimeout.Seconds()}); err != nil {
		return workload{}, err
	}
	if err := s.waitUntilHealthy(ctx); err != nil {
		return workload{}, err
	}
	if err := s.createTopic(ctx, bystanderTopic, nodeCount); err != nil {
		return workload{}, err
	}
	load, err := s.limit.prepare(ctx, s)
	if err != nil {
		return workload{}, err
	}
	return load, s.waitUntilHealthy(ctx)
}

func (s *step) measure(ctx context.Context, load workload, probe *bystander) error {
	r := &s.result
	loadStart := time.Now()
	buildContext, cancelBuild := context.WithTimeout(ctx, s.buildTimeout)
	load.build(buildContext)
	cancelBuild()
	r.buildDuration = time.Since(loadStart)

	sustainContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var sustainer sync.WaitGroup
	sustainer.Go(func() { load.sustain(sustainContext) })
	retry.Sleep(ctx, s.holdDuration)

	restartStart := time.Now()
	restartErr := s.restartNode(ctx)
	retry.Sleep(ctx, s.holdDuration)
	stopLoad()
	sustainer.Wait()

	loadEnd := time.Now()
	recoveryContext, cancelRecovery := context.WithTimeout(ctx, s.healthyTimeout)
	defer cancelRecovery()
	if load.release != nil {
		load.release(recoveryContext)
	}
	r.recovery = measureCall(func() error { return s.waitUntilRecovered(recoveryContext, probe) })
	r.recovery.duration = max(0, time.Since(loadEnd)-recoveryWindow)
	r.loadP99, r.restartP99 = probe.getP99(loadStart, restartStart), probe.getP99(restartStart, loadEnd)
	for _, node := range s.cluster.Nodes {
		s.inspectProcess(node)
	}
	return restartErr
}

// getRestartedNode returns the node that the step kills, and that gets the load if only one node does.
func (s *step) getRestartedNode() *localcluster.Node { return s.cluster.Nodes[nodeCount-1] }

func (s *step) restartNode(ctx context.Context) error {
	node := s.getRestartedNode()
	s.inspectProcess(node)
	node.Kill()
	retry.Sleep(ctx, downtime)
	if err := node.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.healthyTimeout)
	defer cancel()
	s.result.restart = measureCall(func() error { return s.waitUntilHealthy(ctx) })
	return nil
}

// getAdminClient returns a client of a node that is never restarted.
func (s *step) getAdminClient() *api.Client {
	return api.NewClient("http://"+s.cluster.Nodes[0].HTTPAddress, s.httpClient)
}

func (s *step) createTopic(ctx context.Context, name string, partitionCount int) error {
	_, err := s.getAdminClient().CreateTopic(ctx, api.CreateTopicRequest{
		Name: name, GroupCount: partitionCount, ReplicaCount: nodeCount, Config: map[string]string{"cleanup.policy": "delete"},
	})
	return err
}

func (s *step) waitUntilHealthy(ctx context.Context) error {
	return waitUntil(ctx, func() error {
		status, err := s.getAdminClient().GetStatus(ctx)
		switch {
		case err != nil:
			return err
		case !status.IsHealthy:
			return errors.New(status.Problems[0].Message)
		case len(status.Nodes) < nodeCount:
			return fmt.Errorf("%d of %d nodes have joined", len(status.Nodes), nodeCount)
		}
		return nil
	})
}

func (s *step) waitUntilRecovered(ctx context.Context, probe *bystander) error {
	return waitUntil(ctx, func() error {
		if err := s.waitUntilHealthy(ctx); err != nil {
			return err
		}
		start := time.Now()
		retry.Sleep(ctx, recoveryWindow)
		if p99 := probe.getP99(start, time.Now().Add(-recoveredLatency)); p99 > recoveredLatency {
			return fmt.Errorf("the bystander's p99 is %s ms", formatMillis(p99))
		}
		return ctx.Err()
	})
}

// waitUntil polls check until it returns nil. If ctx ends first, it returns the last error that ctx has not caused.
func waitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !retry.Sleep(ctx, pollInterval) {
			return lastErr
		}
	}
}
