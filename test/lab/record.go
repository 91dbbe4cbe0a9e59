package lab

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/retry"
	"pacelog/test/history"
)

const recordProgressPeriod = 5 * time.Second

type recordOptions struct {
	server                 string
	topic                  api.CreateTopicRequest
	rate                   int
	duration, finalTimeout time.Duration
}

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record",
		Short: "Record clients' operations against a running cluster, and check the history",
		Long: `Create a topic on a running cluster without TLS, record Kafka and HTTP clients while you inject faults,
read every replica, and check the history. An interrupt ends the load early.`,
		Example: `  pacelog-lab record --server http://127.0.0.1:9480 --rate 5000 --duration 10m`,
		Args:    cobra.NoArgs,
	}
	var options recordOptions
	flags := command.Flags()
	flags.StringVar(&options.server, "server", "http://127.0.0.1:9480", "`URL` of any node")
	flags.StringVar(&options.topic.Name, "topic", "history", "`name` of the topic to create")
	flags.IntVar(&options.topic.GroupCount, "groups", 30, "log groups of the topic")
	flags.IntVar(&options.topic.ReplicaCount, "replicas", 3, "replicas of each group")
	flags.StringToStringVar(&options.topic.Config, "set", map[string]string{controller.CleanupPolicySetting: "delete"}, "topic settings")
	flags.IntVar(&options.rate, "rate", 1000, "Kafka appends per second")
	flags.DurationVar(&options.duration, "duration", time.Minute, "length of the load")
	flags.DurationVar(&options.finalTimeout, "final-timeout", 5*time.Minute, "time for reading every replica at the end")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return recordHistory(command.Context(), options, command.OutOrStdout())
	}
	return command
}

func recordHistory(ctx context.Context, options recordOptions, output io.Writer) error {
	if options.rate <= 0 || options.topic.GroupCount <= 0 {
		return fmt.Errorf("--rate %d and --groups %d must be positive", options.rate, options.topic.GroupCount)
	}
	client := api.NewClient(options.server, http.DefaultClient)
	if _, err := client.CreateTopic(ctx, options.topic); err != nil {
		return err
	}
	nodes, err := client.ListNodes(ctx)
	if err != nil {
		return err
	}
	config := history.NewConfig(options.topic, options.rate)
	for _, member := range nodes.Nodes {
		config.Servers = append(config.Servers, history.Server{ID: member.ID, KafkaAddress: member.KafkaAddress, HTTPAddress: member.HTTPAddress})
	}
	recorder := history.Start(config)
	for recorder.GetElapsed() < options.duration && retry.Sleep(ctx, min(recordProgressPeriod, options.duration-recorder.GetElapsed())) {
		fmt.Fprintf(output, "%s %v: %d acknowledged\n", time.Now().Format(time.TimeOnly), recorder.GetElapsed().Round(time.Second), recorder.GetAcknowledgedCount())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), options.finalTimeout)
	defer cancel()
	recorded, err := recorder.Finish(ctx)
	if err != nil {
		return err
	}
	result := recorded.Check()
	fmt.Fprintln(output, result)
	return result.Err()
}
