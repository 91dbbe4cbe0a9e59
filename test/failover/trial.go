package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
	"pacelog/internal/retry"
)

const (
	// franz-go leaves 5 s between two Metadata requests, and a new producer makes two. With the second that precedes
	// it, defaultWarmupDuration ends after those 10 s.
	defaultWarmupDuration = 10 * time.Second
	// recoveryTimeout exceeds the longest default request timeout, librdkafka's 60 s.
	recoveryTimeout = 65 * time.Second
)

// trialResult is one run of one scenario.
type trialResult struct {
	Scenario string
	Clients  []clientResult
	PeakLoad loadgen.Result
	Fleet    *fleetResult // nil in other scenarios than reconnect
	// ProxyCPUSeconds is what HAProxy has used.
	ProxyCPUSeconds float64
	Error           string
}

// runTrial applies the scenario's event to a new cluster. Run 1 affects the rack of the metadata leader, and later
// runs the other racks in turn.
func (c *cluster) runTrial(ctx context.Context, run int, result *trialResult) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		err = errors.Join(err, c.stopCluster())
	}()
	if err := c.startCluster(ctx); err != nil {
		return err
	}
	metadataLeader, err := c.findLeader(ctx, "metadata")
	if err != nil {
		return err
	}
	c.affectedHosts = slices.DeleteFunc(c.listHosts(), func(host int) bool { return host%rackCount != (metadataLeader+run-1)%rackCount })
	if err := c.retryCLI(ctx, "topic", "create", "peak", "--policy", "delete", "--groups", fmt.Sprint(peakGroupsPerNode*c.getNodeCount())); err != nil {
		return err
	}
	if c.prepareEvent != nil {
		if err := c.prepareEvent(c, ctx); err != nil {
			return err
		}
	}
	w, err := startWorkload(ctx, c)
	if err != nil {
		return err
	}
	retry.Sleep(ctx, time.Second)
	if err := w.waitForOutcomes(ctx, setupTimeout); err != nil {
		return err
	}

	var peakLoad errgroup.Group
	var peakResult loadgen.Result
	peakLoad.Go(func() error { return c.runPeakLoad(ctx, &peakResult) })
	retry.Sleep(ctx, c.warmupDuration)
	eventTime := time.Now()
	log.Printf("%s on nodes %v", c.event, c.affectedHosts)
	if err := c.applyEvent(c, ctx); err != nil {
		return err
	}
	log.Printf("%s took %v", c.event, time.Since(eventTime))
	retry.Sleep(ctx, max(time.Second, window-time.Since(eventTime)))
	_ = w.waitForOutcomes(ctx, recoveryTimeout) // the result counts unfinished records
	w.stopSending()
	_ = w.waitForOutcomes(ctx, window)
	peakErr := peakLoad.Wait()
	result.PeakLoad, result.Fleet, result.ProxyCPUSeconds = peakResult, c.fleet, getCPUSeconds(c.proxy.GetID())
	return errors.Join(peakErr, c.evaluateClients(ctx, slices.Concat(w.feeders, w.clients), eventTime, result))
}

func (c *cluster) runPeakLoad(ctx context.Context, result *loadgen.Result) error {
	duration := c.warmupDuration + window
	if c.affectsAllNodes {
		duration += time.Duration(c.getNodeCount()) * window
	}
	rate := min(c.nodeRate*c.getNodeCount(), c.maxRate)
	return c.decodeCLI(ctx, result, "bench", "peak", "--rate", fmt.Sprint(rate), "--duration", duration.String())
}

func (c *cluster) evaluateClients(ctx context.Context, clients []*client, eventTime time.Time, result *trialResult) error {
	endTime := time.Now()
	stored, err := readLogs(ctx, c, clients)
	if err != nil {
		return err
	}
	for _, measured := range clients {
		evaluated := evaluateClient(measured, stored, eventTime, endTime)
		result.Clients = append(result.Clients, evaluated)
		err = errors.Join(err, evaluated.findViolation(c.affectsAllNodes))
	}
	return err
}

// getCPUSeconds returns 0 if there is no such process.
func getCPUSeconds(processID int) float64 {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := process.Stat() // zero if the process has just exited
	return status.CPUTime()
}
