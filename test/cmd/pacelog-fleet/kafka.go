package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const kafkaSetupTimeout = 2 * time.Minute

func newKafkaTopicCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create-kafka-topic NAME", Args: cobra.ExactArgs(1),
		Short: "Create a topic once all brokers of an Apache Kafka cluster have joined",
	}
	brokers := command.Flags().StringSlice("brokers", nil, "`addresses` of all brokers")
	partitionCount := command.Flags().Int32("groups", 1, "number of partitions")
	replicaCount := command.Flags().Int16("replicas", 3, "number of replicas")
	settings := command.Flags().StringToString("set", nil, "topic settings")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := kgo.NewClient(kgo.SeedBrokers(*brokers...))
		if err != nil {
			return err
		}
		defer client.Close()
		ctx, config := command.Context(), map[string]*string{}
		for name, value := range *settings {
			config[name] = &value
		}
		return waitUntil(ctx, kafkaSetupTimeout, func() error {
			metadata, err := fetchMetadata(ctx, client)
			if err != nil {
				return err
			}
			if len(metadata.Brokers) < len(*brokers) {
				return fmt.Errorf("%d of %d brokers have joined", len(metadata.Brokers), len(*brokers))
			}
			_, err = kadm.NewClient(client).CreateTopic(ctx, *partitionCount, *replicaCount, config, arguments[0])
			if errors.Is(err, kerr.TopicAlreadyExists) {
				return nil
			}
			return err
		})
	}
	return command
}

// fetchMetadata asks the first seed, and bypasses the client's cache.
func fetchMetadata(ctx context.Context, client *kgo.Client) (*kmsg.MetadataResponse, error) {
	return kmsg.NewPtrMetadataRequest().RequestWith(ctx, client.SeedBrokers()[0])
}

// checkInSync requires that a broker is in the ISR of each of its partitions.
func checkInSync(ctx context.Context, client *kgo.Client, brokerID int32) error {
	metadata, err := fetchMetadata(ctx, client)
	if err != nil {
		return err
	}
	if len(metadata.Topics) == 0 {
		return errors.New("the broker lists no topic")
	}
	for _, topic := range metadata.Topics {
		for _, partition := range topic.Partitions {
			if slices.Contains(partition.Replicas, brokerID) && !slices.Contains(partition.ISR, brokerID) {
				return fmt.Errorf("broker %d is not in the ISR of %s-%d", brokerID, *topic.Topic, partition.Partition)
			}
		}
	}
	return nil
}
