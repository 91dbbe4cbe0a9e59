package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"go.yaml.in/yaml/v3"

	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
)

type benchFlags struct {
	config        loadgen.Config
	driver        kafkadriver.Config
	workload      loadgen.Workload
	duration      time.Duration
	startTime     string
	rateChanges   []string
	workloadsPath string
	subset        []int
	replayCount   int
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench TOPIC",
		Short: "Measure append latency under open-loop load, and verify every record",
		Long: `Append generated records to an existing topic of any Kafka-protocol server. Latency runs from each
append's scheduled time, retries included; a failed append counts as infinite. At the end every
acknowledged record is read back. The exit code is 1 if one is lost, duplicated, reordered or damaged.

The records stay in the topic. Ctrl-C ends the load early and still verifies.`,
		Example: `  pacelog bench fleet --rate 30000 --duration 1m
  pacelog bench fleet --payload random --producers 16 --batch-records 100 --json`,
		Args: requireArguments("TOPIC"),
	}
	b := &benchFlags{}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Float64Var(&b.workload.Rate, "rate", 1000, "records per second, over all processes")
	flags.DurationVar(&b.duration, "duration", 30*time.Second, "length of the load")
	flags.StringSliceVar(&b.rateChanges, "rate-change", nil, "`TIME=RATE` pairs, such as 30s=90000")
	flags.StringVar((*string)(&b.workload.Payload), "payload", string(loadgen.Telemetry),
		"`kind` of values: telemetry (vehicle JSON), random, or file:PATH with one per line")
	flags.BoolVar(&b.workload.RepeatFile, "repeat-file", false, "let a partition receive the payload file more than once")
	flags.IntVar(&b.workload.RecordBytes, "record-bytes", 1000, "size of a generated value")
	flags.IntVar(&b.workload.RecordsPerBatch, "batch-records", 1, "records per batch")
	flags.IntVar(&b.workload.KeyCount, "keys", 0, "number of keys (default 20 per partition)")
	b.workload.Skew = flags.Float64("skew", 0.8, "Zipf exponent of key popularity; 0 is uniform")
	flags.BoolVar(&b.workload.DistinctKeys, "distinct-keys", false, "make every record's key unique")
	flags.IntVar(&b.workload.ProducerCount, "producers", 0, "number of producer IDs (default one per key)")
	flags.IntVar(&b.workload.ClientCount, "clients", 0, "number of clients, each with its own connections (default one per producer)")
	flags.StringVar(&b.workloadsPath, "extra-workloads", "", "YAML `file` with a list of further workloads, such as a flood")
	flags.IntVar(&b.config.TailCount, "tail-consumers", 1, "consumers that follow the end of every partition")
	flags.IntVar(&b.replayCount, "replay-consumers", 0, "consumers that read every partition from its start, repeatedly")
	flags.BoolVar(&b.config.Verify, "verify", true, "read every record back")
	flags.IntSliceVar(&b.subset, "subset", nil, "`partitions` whose latency is also reported alone")
	flags.DurationVar(&b.config.Window, "window", 5*time.Second, "length of a reporting window")
	flags.DurationVar(&b.config.Timeout, "append-timeout", 10*time.Second, "how long an append is retried")
	flags.DurationVar(&b.driver.RequestTimeout, "request-timeout", 2*time.Second, "how long a connection may leave a request unanswered")
	flags.IntVar(&b.driver.MaxMergeCount, "max-merge", 64, "waiting appends that may share a batch once a producer has five in flight")
	flags.DurationVar(&b.driver.Linger, "linger", 0, "how long an append waits for others of its producer to share a batch")
	flags.BoolVar(&b.driver.UsesZstd, "zstd", false, "compress each batch with zstd")
	flags.BoolVar(&b.driver.TrustNotLeader, "trust-not-leader", false, "verify that appends refused as \"not leader\" are never written (not true of Apache Kafka)")
	flags.IntVar(&b.config.ProcessCount, "process-count", 1, "number of bench processes that share the topic and the rate")
	flags.IntVar(&b.config.ProcessIndex, "process-index", 0, "which of them this one is, from 0")
	flags.StringVar(&b.startTime, "start-time", "", "RFC 3339 `time` at which all processes start")
	flags.Uint64Var(&b.config.Seed, "seed", 0, "seed of the schedule (default random)")
	connection, out := addKafkaFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := b.load(); err != nil {
			return err
		}
		return b.run(command.Context(), connection, out, arguments[0])
	}
	command.AddCommand(newBenchMergeCommand())
	return command
}

// load completes b.config from the flags that need parsing.
func (b *benchFlags) load() (err error) {
	if b.duration <= 0 {
		return fmt.Errorf("--duration %s is not positive", b.duration)
	}
	if b.startTime != "" {
		if b.config.StartTime, err = time.Parse(time.RFC3339, b.startTime); err != nil {
			return fmt.Errorf("--start-time %q does not have the form 2030-01-31T12:00:00Z", b.startTime)
		}
	}
	for _, pair := range b.rateChanges {
		timeText, rateText, _ := strings.Cut(pair, "=")
		at, timeErr := time.ParseDuration(timeText)
		rate, rateErr := strconv.ParseFloat(rateText, 64)
		if timeErr != nil || rateErr != nil {
			return fmt.Errorf("--rate-change %q does not have the form 30s=90000", pair)
		}
		if slices.ContainsFunc(b.workload.RateChanges, func(change loadgen.RateChange) bool { return change.At == at }) {
			return fmt.Errorf("--rate-change sets the rate at %s twice", at)
		}
		b.workload.RateChanges = append(b.workload.RateChanges, loadgen.RateChange{At: at, Rate: rate})
	}
	b.workload.Name = loadgen.DefaultWorkloadName
	b.config.Workloads = []loadgen.Workload{b.workload}
	if b.subset != nil {
		b.config.Selections = []loadgen.Selection{{Name: "subset", Groups: b.subset}}
	}
	if b.workloadsPath == "" {
		return nil
	}
	file, err := os.Open(b.workloadsPath)
	if err != nil {
		return fmt.Errorf("--extra-workloads: %w", err)
	}
	defer file.Close()
	var extra []loadgen.Workload
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := decoder.Decode(&extra); err != nil {
		return fmt.Errorf("%s: %w", b.workloadsPath, err)
	}
	b.config.Workloads = append(b.config.Workloads, extra...)
	for _, workload := range b.config.Workloads {
		b.config.Selections = append(b.config.Selections, loadgen.Selection{Name: workload.Name, Workload: workload.Name})
	}
	return nil
}

func (b *benchFlags) run(ctx context.Context, connection *connectionFlags, out *output, topicName string) error {
	client, topic, err := connection.openTopic(ctx, topicName)
	if err != nil {
		return err
	}
	client.Close()
	b.config.IsCompacted, b.config.RetentionBytes = topic.isCompacted, topic.retentionBytes
	b.driver.Seeds, b.driver.Topic, b.driver.TLS = connection.brokers, topicName, connection.tlsConfig
	if connection.user != "" {
		b.driver.SASL = scram.Auth{User: connection.user, Pass: connection.password}.AsSha256Mechanism()
	}
	loadgen.ConfigureCollector()
	driver, err := kafkadriver.Open(ctx, b.driver)
	if err != nil {
		return err
	}
	defer driver.Close()
	runner, err := loadgen.Start(ctx, driver, b.config)
	if err != nil {
		return err
	}
	runner.StopAt(b.duration)
	runner.SetReplayCount(ctx, b.replayCount)
	bar := out.newProgressBar("seconds of load", int(b.duration.Seconds()))
	for elapsed := time.Second; elapsed < b.duration && runner.WaitUntil(ctx, elapsed); elapsed += time.Second {
		_ = bar.Add(1)
	}
	runner.WaitUntil(ctx, b.duration)
	_ = bar.Finish()
	result, err := runner.Finish(context.WithoutCancel(ctx))
	return errors.Join(printBenchResult(out, result), err)
}

// printBenchResult also fails if the result shows a broken promise, or that no append succeeded.
func printBenchResult(out *output, result *loadgen.Result) error {
	if err := out.print(result, func(w io.Writer) { fmt.Fprint(w, result.FormatWindows(), "\n", result.FormatSummary()) }); err != nil {
		return err
	}
	return result.Err()
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the --json results of bench processes that shared a --start-time",
		Example: "  pacelog bench merge host1.json host2.json",
		Args:    requireArguments("FILE..."),
	}
	out := addOutputFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		results := make([]*loadgen.Result, len(paths))
		for index, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if results[index], err = loadgen.ParseResult(content); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		merged, err := loadgen.Merge(results)
		if err != nil {
			return err
		}
		return printBenchResult(out, merged)
	}
	return command
}
