package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/kafkadriver"
)

const (
	topicName      = "bench"
	replicaCount   = 3
	kafkaClusterID = "cGFjZWxvZy1iZW5jaC0wMQ"
)

// kafkaThreadConfigs holds, by isSynced, the best thread counts that were found for 4 cores; see
// journal/peer-comparison.md. With flush.messages=1, each fsync blocks a request handler or a fetcher.
var kafkaThreadConfigs = map[bool]string{
	false: "num.io.threads=4\nnum.network.threads=2\nnum.replica.fetchers=2\n",
	true:  "num.io.threads=64\nnum.network.threads=8\nnum.replica.fetchers=4\n",
}

// kafkaQuotaConfig shortens the bursts of throttled replication; see journal/peer-comparison.md.
const kafkaQuotaConfig = "replication.quota.window.num=2\nreplica.fetch.response.max.bytes=1048576\n"

const kafkaBrokerConfig = `process.roles=broker
listeners=CLIENT://%s,REPLICATION://%s
broker.rack=%s
num.recovery.threads.per.data.dir=4
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
socket.listen.backlog.size=4096
`

const kafkaCommonConfig = `node.id=%d
log.dirs=%s
controller.quorum.voters=%d@%s
controller.listener.names=CONTROLLER
inter.broker.listener.name=REPLICATION
listener.security.protocol.map=CLIENT:PLAINTEXT,REPLICATION:PLAINTEXT,CONTROLLER:PLAINTEXT
`

// kafkaSystem is Apache Kafka in KRaft mode, with a dedicated controller.
type kafkaSystem struct {
	kafkaCluster
	*options
	isSynced, hasQuota, isCompressed bool
}

func (*kafkaSystem) getFeatures() features { return hasReads | hasBatches | hasRecovery | hasCompiler }

// getJavaCommand has the collector flags that Kafka's operations guide recommends.
func (s *kafkaSystem) getJavaCommand(arguments ...string) []string {
	return append([]string{
		"java", "-cp", filepath.Join(s.buildDirectory, "kafka", "*"), "-Xms1g", "-Xmx4g", "-XX:MetaspaceSize=96m", "-XX:+UseG1GC",
		"-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35", "-XX:G1HeapRegionSize=16M",
		"-XX:+ExplicitGCInvokesConcurrent", "-XX:+PerfDisableSharedMem", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
	}, arguments...)
}

func (s *kafkaSystem) configureNodes(ctx context.Context, c *cluster) error {
	var formats errgroup.Group
	for node := range c.commands {
		if node >= c.nodeCount && node != controllerNode {
			continue
		}
		config := fmt.Sprintf(kafkaBrokerConfig, c.getAddress(node, clientPort), c.getAddress(node, peerPort), getRackName(node))
		if s.hasQuota {
			config += kafkaQuotaConfig
		}
		config += kafkaThreadConfigs[s.isSynced] + strings.Join(s.kafkaSettings, "\n") + "\n"
		if node == controllerNode {
			config = "process.roles=controller\nlisteners=CONTROLLER://" + c.getAddress(node, peerPort) + "\n"
		}
		config += fmt.Sprintf(kafkaCommonConfig, node, c.getDataDirectory(node), controllerNode, c.getAddress(controllerNode, peerPort))
		path, err := c.writeConfig(node, config)
		if err != nil {
			return errors.Join(err, formats.Wait())
		}
		c.commands[node] = s.getJavaCommand("kafka.Kafka", path)
		formats.Go(func() error {
			return runCommand(ctx, s.getJavaCommand("kafka.tools.StorageTool", "format", "--cluster-id", kafkaClusterID, "--config", path)...)
		})
	}
	return formats.Wait()
}

func (s *kafkaSystem) openDriver(ctx context.Context, c *cluster) (loadgen.Driver, error) {
	config := map[string]*string{"min.insync.replicas": new("2")}
	if s.isSynced {
		config["flush.messages"] = new("1")
	}
	if s.isCompressed {
		config["compression.type"] = new("zstd")
	}
	if s.hasQuota {
		config["leader.replication.throttled.replicas"], config["follower.replication.throttled.replicas"] = new("*"), new("*")
	}
	if err := s.createTopic(ctx, c, config); err != nil {
		return nil, err
	}
	for node := int32(0); int(node) < c.nodeCount && s.hasQuota; node++ {
		rate := new(strconv.FormatInt(s.quotaMiB<<20, 10))
		responses, err := s.admin.AlterBrokerConfigs(ctx, []kadm.AlterConfig{
			{Name: "leader.replication.throttled.rate", Value: rate}, {Name: "follower.replication.throttled.rate", Value: rate},
		}, node)
		for _, response := range responses {
			err = errors.Join(err, response.Err)
		}
		if err != nil {
			return nil, fmt.Errorf("set the replication quota of broker %d: %w", node, err)
		}
	}
	return openKafkaDriver(ctx, c, false)
}

// kafkaCluster administers any server of the Kafka protocol.
type kafkaCluster struct {
	client *kgo.Client
	admin  *kadm.Client
}

// getMetadata asks a node outside the restarted rack, and bypasses the client's cache.
func (k *kafkaCluster) getMetadata(ctx context.Context) (*kmsg.MetadataResponse, error) {
	return kmsg.NewPtrMetadataRequest().RequestWith(ctx, k.client.SeedBrokers()[0])
}

func (k *kafkaCluster) createTopic(ctx context.Context, c *cluster, config map[string]*string) (err error) {
	if k.client, err = kgo.NewClient(kgo.SeedBrokers(c.getAddress(0, clientPort))); err != nil {
		return err
	}
	context.AfterFunc(ctx, k.client.Close)
	k.admin = kadm.NewClient(k.client)
	return waitUntil(ctx, setupTimeout, func(ctx context.Context) error {
		metadata, err := k.getMetadata(ctx)
		if err != nil {
			return err
		}
		if len(metadata.Brokers) < c.nodeCount {
			return fmt.Errorf("%d of %d brokers are registered", len(metadata.Brokers), c.nodeCount)
		}
		if _, err := k.admin.CreateTopic(ctx, int32(c.groupCount), replicaCount, config, topicName); !errors.Is(err, kerr.TopicAlreadyExists) && err != nil {
			return err
		}
		return k.checkInStep(ctx, c, nil)
	})
}

// checkInStep requires every replica in the ISR.
func (k *kafkaCluster) checkInStep(ctx context.Context, c *cluster, _ []int) error {
	metadata, err := k.getMetadata(ctx)
	if err != nil {
		return err
	}
	completeCount := 0
	for _, topic := range metadata.Topics {
		for _, partition := range topic.Partitions {
			if *topic.Topic == topicName && len(partition.ISR) == replicaCount {
				completeCount++
			}
		}
	}
	if completeCount < c.groupCount {
		return fmt.Errorf("%d of %d partitions have a full ISR", completeCount, c.groupCount)
	}
	return nil
}

func openKafkaDriver(ctx context.Context, c *cluster, trustNotLeader bool) (loadgen.Driver, error) {
	driver, err := kafkadriver.Open(ctx, kafkadriver.Config{
		Seeds: c.getAddresses(clientPort), Topic: topicName, TrustNotLeader: trustNotLeader, UsesZstd: c.usesClientZstd,
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, driver.Close)
	return driver, nil
}
