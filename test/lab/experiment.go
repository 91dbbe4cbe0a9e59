package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
	"pacelog/internal/localcluster"
	"pacelog/test/lab/stockclient"
	"pacelog/test/lab/throttle"
)

const (
	topicName    = "fleet"
	setupTimeout = 2 * time.Minute
	// affectedSelection is the series of the groups with a replica on a node that a fault names.
	affectedSelection = "affected"
)

// Options says where and how a scenario runs.
type Options struct {
	// Executable is a program that runs NewCommand. It is started as each node.
	Executable string
	// KernelBinary, if set, is a pacelog binary that runs instead, under limits that the kernel enforces.
	KernelBinary string
	// DataDirectory gets a temporary directory for the nodes' data, which is deleted unless KeepData is set.
	DataDirectory string
	KeepData      bool
	// OutputDirectory is created, and gets the reports, the nodes' logs and the profiles.
	OutputDirectory string
	CaptureProfiles bool
	Progress        io.Writer
	// JavaClassPath contains Apache Kafka's client, for workloads with that library.
	JavaClassPath string
	// NodeCoreCount, unless 0, gives each node that many processors of its own, and the lab the remaining ones.
	NodeCoreCount int
}

// experiment is one run of a scenario.
type experiment struct {
	scenario   *Scenario
	options    Options
	limits     throttle.Limits // the scenario's, as far as the hardware applies them
	hardware   hardware
	dial       dialer
	members    []*member
	httpClient *http.Client
	runner     *loadgen.Runner
	// lifetime ends with the cause of an aborted run.
	lifetime context.Context
	abort    context.CancelCauseFunc

	mutex         sync.Mutex
	currentLimits map[int]throttle.Limits
	timeline      *os.File
	events        []Event
	excludedCost  cost
	observations
}

// Run runs a scenario and writes the reports. If the load started there is a report, whose Failures say
// what went wrong from then on.
func Run(ctx context.Context, scenario *Scenario, options Options) (report *Report, err error) {
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.DataDirectory, "pacelog-lab-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if options.KeepData {
			fmt.Fprintln(options.Progress, "data kept in", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	e := &experiment{
		scenario: scenario, options: options, limits: scenario.getLimits(), currentLimits: map[int]throttle.Limits{},
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}, observations: newObservations(),
	}
	defer e.httpClient.CloseIdleConnections()
	if e.timeline, err = os.Create(filepath.Join(options.OutputDirectory, "nodes.jsonl")); err != nil {
		return nil, err
	}
	defer e.timeline.Close()
	e.lifetime, e.abort = context.WithCancelCause(ctx)
	defer e.abort(nil)
	if options.KernelBinary != "" {
		e.limits.SyncLatency, e.limits.RequestTime, e.limits.Delay, e.limits.Jitter = 0, 0, 0, 0
		e.hardware, err = newKernelHardware(scenario, directory, options.KernelBinary)
	} else {
		e.hardware, err = newEmulatedHardware(scenario, directory, options.Executable)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.hardware.close()) }()

	clusterOptions := localcluster.Options{Directory: directory, NodeCount: scenario.NodeCount, RackCount: scenario.RackCount}
	e.hardware.configure(&clusterOptions)
	clusterOptions.Command = append(clusterOptions.Command, scenario.NodeFlags...)
	if options.NodeCoreCount != 0 {
		if err := assignProcessors(ctx, &clusterOptions, options.NodeCoreCount); err != nil {
			return nil, err
		}
	}
	cluster, err := localcluster.Open(clusterOptions)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	driver, err := e.startCluster(cluster)
	if err != nil {
		return nil, fmt.Errorf("set up the cluster (logs in %s): %w", options.OutputDirectory, err)
	}
	defer driver.Close()
	stockDriver := stockclient.NewDriver(driver, stockclient.Config{
		Seeds: cluster.GetKafkaAddresses()[:scenario.NodeCount-scenario.SpareCount], Topic: topicName, Dial: e.dial,
		JavaClassPath: options.JavaClassPath, Directory: options.OutputDirectory,
	})
	defer stockDriver.Close()
	if err := e.startLoad(stockDriver); err != nil {
		return nil, fmt.Errorf("start the load (logs in %s): %w", options.OutputDirectory, err)
	}
	report = e.measure()
	return report, report.write(options.OutputDirectory)
}

func (e *experiment) getMember(id int) *member { return e.members[id-1] }

func (e *experiment) getAllNodes() []int {
	nodes, _ := target{kind: allTarget}.resolve(e.scenario, nil, nil) // fails only for a group's member
	return nodes
}

// startCluster bootstraps the cluster and the topic without limits.
func (e *experiment) startCluster(cluster *localcluster.Cluster) (*kafkadriver.Driver, error) {
	ctx, scenario := e.lifetime, e.scenario
	var err error
	if e.dial, err = e.hardware.connect(cluster); err != nil {
		return nil, err
	}
	for _, process := range cluster.Nodes {
		m := &member{Node: process, client: api.NewClient("http://"+process.HTTPAddress, e.httpClient), cpuTimes: map[int]time.Duration{}}
		e.members = append(e.members, m)
		// The log goes straight to the output directory, where it can be followed and outlives the data.
		logPath, err := filepath.Abs(filepath.Join(e.options.OutputDirectory, filepath.Base(m.GetLogPath())))
		if err = errors.Join(err, os.WriteFile(logPath, nil, 0o600), os.Symlink(logPath, m.GetLogPath())); err != nil {
			return nil, err
		}
	}
	initialVoters := e.members[:scenario.NodeCount-scenario.SpareCount]
	for _, m := range initialVoters {
		if err := m.start(); err != nil {
			return nil, err
		}
	}
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for _, m := range initialVoters {
		if err := m.WaitUntilListening(setupContext); err != nil {
			return nil, err
		}
	}
	client := e.members[0].client
	if _, err := client.InitCluster(setupContext, api.InitRequest{}); err != nil {
		return nil, fmt.Errorf("cluster init: %w", err)
	}
	if err := e.waitUntilReady(setupContext, setupTimeout); err != nil {
		return nil, err
	}
	if len(scenario.Settings) > 0 {
		if err := e.alterSettings(setupContext, scenario.Settings); err != nil {
			return nil, err
		}
	}
	request := api.CreateTopicRequest{Name: topicName, GroupCount: scenario.GroupCount, ReplicaCount: scenario.ReplicaCount, Config: scenario.TopicConfig}
	if _, err := client.CreateTopic(setupContext, request); err != nil {
		return nil, fmt.Errorf("create the topic: %w", err)
	}
	if err := e.waitForGroups(setupContext, setupTimeout, checkHealthy); err != nil {
		return nil, err
	}
	return kafkadriver.Open(ctx, kafkadriver.Config{
		Seeds: cluster.GetKafkaAddresses()[:len(initialVoters)], Topic: topicName, Dial: e.dial, TrustNotLeader: true,
		RequestTimeout: scenario.RequestTimeout, MaxMergeCount: scenario.MaxMergeCount,
	})
}

func (e *experiment) startLoad(driver loadgen.Driver) error {
	scenario := e.scenario
	config := loadgen.Config{
		Workloads: slices.Clone(scenario.Workloads), Window: scenario.Window, Timeout: scenario.AppendTimeout,
		TailCount: scenario.TailCount, Verify: true, IsCompacted: strings.Contains(scenario.TopicConfig["cleanup.policy"], "compact"),
	}
	config.RetentionBytes = scenario.getRetentionBytes()
	affected, err := e.getAffectedGroups()
	if err != nil {
		return err
	}
	if e.affectedCount = len(affected); len(affected) > 0 {
		config.Selections = append(config.Selections, loadgen.Selection{Name: affectedSelection, Groups: affected})
	}
	config.Selections = append(config.Selections, scenario.Selections...)
	for _, workload := range scenario.Workloads {
		if len(scenario.Workloads) > 1 {
			config.Selections = append(config.Selections, loadgen.Selection{Name: workload.Name, Workload: workload.Name})
		}
	}
	if slices.ContainsFunc(flattenSteps(scenario.Steps), func(step *Step) bool { return step.Action == "preload" }) {
		preload := scenario.Workloads[0]
		preload.Name, preload.Rate, preload.RecordsPerBatch = preloadWorkload, 0, preloadBatchRecords
		preload.ProducerCount, preload.ClientCount, preload.MaxPendingBytes = min(8, preload.KeyCount), 8, 32<<20
		preload.Library = ""
		config.Workloads = append(config.Workloads, preload)
	}
	for _, id := range e.getAllNodes() {
		if err := e.setLimits(id, e.limits); err != nil {
			return err
		}
	}
	e.runner, err = loadgen.Start(e.lifetime, driver, config)
	return err
}

// getAffectedGroups resolves the faults' targets as they are now, before the load starts.
func (e *experiment) getAffectedGroups() (affected []int, err error) {
	groups, err := e.listGroups(e.lifetime)
	if err != nil {
		return nil, err
	}
	var nodes []int
	for _, step := range flattenSteps(e.scenario.Steps) {
		if actions[step.Action].isFault {
			targets, err := step.target.resolve(e.scenario, groups, nil)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, targets...)
		}
	}
	for index, group := range groups {
		if slices.ContainsFunc(group.Voters, func(id ids.Node) bool { return slices.Contains(nodes, int(id)) }) {
			affected = append(affected, index)
		}
	}
	return affected, nil
}

// measure runs the schedule, then restores the cluster and verifies it.
func (e *experiment) measure() *Report {
	ctx, report := e.lifetime, &Report{}
	monitorContext, stopMonitors := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	e.startMonitors(monitorContext, &monitors)
	startCost := e.getCost()

	t := &track{}
	err := e.runSteps(ctx, e.scenario.Steps, t)
	if err == nil {
		end := max(t.cursor, e.scenario.Duration)
		e.runner.StopAt(end)
		err = e.advance(ctx, t, end-t.cursor)
	}
	report.addFailure(err)
	e.runner.Drain(ctx)
	totalCost := e.getCost().subtract(startCost).subtract(e.excludedCost)
	stopMonitors()
	monitors.Wait()
	e.collectLeaderChanges(ctx)
	report.Nodes = e.getNodeUsage()
	for _, m := range e.members {
		m.setCPULimit(0)
	}

	if ctx.Err() == nil {
		fmt.Fprintln(e.options.Progress, "verifying")
		report.addFailure(e.restoreCluster(ctx))
	}
	report.Load, err = e.runner.Finish(ctx)
	if ctx.Err() == nil {
		report.addFailure(err)
		report.addFailure(report.Load.Err())
		report.addFailure(e.compareReplicas(ctx, report))
	}
	report.addFailure(context.Cause(ctx))
	report.addFailure(e.fillReport(report, totalCost))
	return report
}

// restoreCluster ends every fault and limit, and waits until all nodes are in step.
func (e *experiment) restoreCluster(ctx context.Context) error {
	all := &invocation{Step: &Step{}, experiment: e, nodes: e.getAllNodes(), peers: append(e.getAllNodes(), throttle.Clients)}
	err := errors.Join(all.heal(ctx), all.repairDisk(ctx), e.setLimitsLifted(true), all.forEachNode(func(m *member) error {
		if !m.isMember.Load() {
			return nil
		}
		if !m.shouldRun.Load() {
			return m.start()
		}
		return m.SetPaused(false)
	}))
	if err != nil {
		return err
	}
	return e.waitUntilReady(ctx, setupTimeout)
}

func (e *experiment) compareReplicas(ctx context.Context, report *Report) (err error) {
	if report.Replicas, err = e.getRunningMember().client.VerifyCluster(ctx, topicName, nil); err != nil {
		return fmt.Errorf("compare replicas: %w", err)
	}
	if findings := report.Replicas.Findings; len(findings) > 0 {
		return fmt.Errorf("the replicas of %d groups differ or could not be compared; %s: %s",
			len(findings), findings[0].Group, strings.Join(append(findings[0].Skipped, findings[0].Difference), " "))
	}
	return nil
}

func (e *experiment) setLimits(id int, limits throttle.Limits) error {
	e.mutex.Lock()
	e.currentLimits[id] = limits
	e.mutex.Unlock()
	return e.hardware.setLimits(id, limits)
}

// setLimitsLifted removes all limits, or brings back those that setLimits applied last.
func (e *experiment) setLimitsLifted(isLifted bool) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var errs []error
	for id, limits := range e.currentLimits {
		if isLifted {
			limits = throttle.Limits{}
		}
		errs = append(errs, e.hardware.setLimits(id, limits))
	}
	return errors.Join(errs...)
}
