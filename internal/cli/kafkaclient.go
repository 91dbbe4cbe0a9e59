package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/retry"
	"pacelog/internal/server"
)

// defaultMaxBatchBytes applies when the user may not read the topic's max.message.bytes.
const defaultMaxBatchBytes = 1 << 20

// addKafkaFlags adds the connection flags of a command that speaks the Kafka protocol.
func addKafkaFlags(command *cobra.Command) *connectionFlags {
	c := newConnectionFlags()
	c.flags.StringSliceVar(&c.brokers, "brokers", []string{server.DefaultKafkaAddress}, "Kafka `addresses` of any nodes ($PACELOG_BROKERS)")
	c.flags.Lookup("server").Usage = "HTTP `URL` of any node, to ask for the Kafka addresses instead ($PACELOG_SERVER)"
	c.flags.Lookup("server").DefValue = "[]"
	command.Flags().AddFlagSet(c.flags)
	return c
}

// loadBrokers is load, and then takes the brokers from --server if that was given more explicitly.
func (c *connectionFlags) loadBrokers(ctx context.Context) error {
	hasServerFlag, hasBrokersFlag := c.flags.Changed("server"), c.flags.Changed("brokers")
	if err := c.load(); err != nil {
		return err
	}
	if hasBrokersFlag || !hasServerFlag && (c.flags.Changed("brokers") || !c.flags.Changed("server")) {
		c.brokers = splitList(c.brokers)
		return nil
	}
	c.brokers = nil
	// An isolated node lists only itself, so the later addresses are asked until one reaches a majority.
	for servers := splitList(c.servers); ; servers = servers[1:] {
		brokers, nodeCount, err := c.listBrokers(ctx, servers)
		if err != nil && c.brokers == nil {
			return err
		}
		if len(brokers) > len(c.brokers) {
			c.brokers = brokers
		}
		if err != nil || 2*len(brokers) > nodeCount || len(servers) == 1 {
			break
		}
	}
	if len(c.brokers) == 0 {
		return errors.New("the cluster has no node yet; run 'pacelog cluster init'")
	}
	return nil
}

// listBrokers returns the Kafka addresses of the nodes that the first answering one of servers reaches.
func (c *connectionFlags) listBrokers(ctx context.Context, servers []string) (brokers []string, nodeCount int, err error) {
	client, err := c.newFailoverClient(servers, min(c.timeout, startupTimeout))
	if err != nil {
		return nil, 0, err
	}
	list, err := client.ListNodes(ctx)
	if err != nil {
		return nil, 0, fmt.Errorf("ask --server for the Kafka addresses, which --brokers can give instead: %w", err)
	}
	for _, node := range list.Nodes {
		if node.IsAlive {
			brokers = append(brokers, node.KafkaAddress)
		}
	}
	return brokers, len(list.Nodes), nil
}

// loadTopicBrokers takes the brokers from the topic's description, for a user who may not list the nodes.
func (c *connectionFlags) loadTopicBrokers(ctx context.Context, name string) error {
	client, err := c.newAdminClient()
	if err != nil {
		return err
	}
	topic, err := retryTransient(ctx, c.timeout, func() (*api.TopicPartitions, error) { return client.GetTopicPartitions(ctx, name, nil) })
	if err != nil {
		return fmt.Errorf("look up topic %s: %w", name, err)
	}
	if c.brokers = topic.KafkaAddresses; len(c.brokers) == 0 {
		return errors.New("--server runs a release that gives the Kafka addresses only to a user with the admin right; give --brokers instead")
	}
	return nil
}

// getKafkaOptions returns the client options for the flags, after loadBrokers.
func (c *connectionFlags) getKafkaOptions() []kgo.Opt {
	options := []kgo.Opt{
		kgo.SeedBrokers(c.brokers...), kgo.ClientID("pacelog"), kgo.Dialer(c.dialKafka), kgo.MetadataMinAge(retryInterval), kgo.WithHooks(&c.transfers),
	}
	if c.user != "" {
		options = append(options, kgo.SASL(scram.Auth{User: c.user, Pass: c.password}.AsSha256Mechanism()))
	}
	return options
}

// topicInfo is what a Kafka client can learn about a topic.
type topicInfo struct {
	name              string
	id                [16]byte
	groups            []int32
	isCompacted       bool
	usesLogAppendTime bool
	isReadOnly        bool // for this user
	maxBatchBytes     int
	retentionBytes    int64 // not positive without a limit
}

func (t *topicInfo) validateGroup(group int32) error {
	if !slices.Contains(t.groups, group) {
		return fmt.Errorf("--group %d does not exist: topic %s has the groups 0 to %d", group, t.name, len(t.groups)-1)
	}
	return nil
}

// loginMonitor detects a reset in answer to credentials, by which a node refuses them if its users may be outdated.
type loginMonitor struct{ wasReset atomic.Bool }

// OnBrokerE2E implements kgo.HookBrokerE2E.
func (m *loginMonitor) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, exchange kgo.BrokerE2E) {
	// A proxy may turn the reset into an orderly close.
	if key == kmsg.SASLAuthenticate.Int16() && (errors.Is(exchange.ReadErr, syscall.ECONNRESET) || errors.Is(exchange.ReadErr, io.EOF)) {
		m.wasReset.Store(true)
	}
}

// openTopic connects, and fails at once if no broker is reachable or the topic does not exist.
func (c *connectionFlags) openTopic(ctx context.Context, name string) (*kgo.Client, *topicInfo, error) {
	if err := controller.ValidateTopicName(name); err != nil {
		return nil, nil, err
	}
	err := c.loadBrokers(ctx)
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.StatusCode == http.StatusForbidden {
		err = c.loadTopicBrokers(ctx, name)
	}
	if err != nil {
		return nil, nil, err
	}
	logins := &loginMonitor{}
	client, err := kgo.NewClient(append(c.getKafkaOptions(), kgo.WithHooks(logins))...)
	if err != nil {
		return nil, nil, fmt.Errorf("--brokers: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	var topic *topicInfo
	if err = client.Ping(ctx); errors.Is(err, kerr.SaslAuthenticationFailed) {
		err = fmt.Errorf("the password of user %s was refused", c.user)
	} else if err != nil && logins.wasReset.Load() {
		err = fmt.Errorf("a node reset the connection during the login of user %s; check the password, "+
			"which a node without the metadata majority refuses in this way (see 'pacelog cluster status')", c.user)
	} else if errors.As(err, new(*kgo.ErrFirstReadEOF)) {
		err = fmt.Errorf("%s closed the connection: either its cluster needs --tls-dir and --user, or it is not ready (see 'pacelog cluster status')", strings.Join(c.brokers, ","))
	} else if err != nil {
		err = fmt.Errorf("cannot use the Kafka address %s (%w); start a node, or set --brokers to a node's Kafka address", strings.Join(c.brokers, ","), err)
	} else {
		topic, err = describeKafkaTopic(ctx, kadm.NewClient(client), name)
	}
	if err != nil {
		client.Close()
		return nil, nil, err
	}
	return client, topic, nil
}

func describeKafkaTopic(ctx context.Context, client *kadm.Client, name string) (*topicInfo, error) {
	var detail kadm.TopicDetail
	for len(detail.Partitions) == 0 {
		details, err := client.ListTopicsWithInternal(kadm.WithAuthorizedOps(ctx), name)
		if detail = details[name]; err == nil {
			err = detail.Err
		}
		switch {
		case errors.Is(err, kerr.UnknownTopicOrPartition):
			return nil, fmt.Errorf("topic %s does not exist; see 'pacelog topic list' and 'pacelog topic create'", name)
		case errors.Is(err, kerr.TopicAuthorizationFailed):
			return nil, fmt.Errorf("this user has no right on topic %s; see 'pacelog acl add'", name)
		case len(detail.Partitions) == 0 && (!kerr.IsRetriable(err) || !retry.Sleep(ctx, retryInterval)):
			return nil, fmt.Errorf("look up topic %s: %w", name, err)
		}
	}
	topic := &topicInfo{name: name, id: detail.ID, groups: slices.Sorted(slices.Values(detail.Partitions.Numbers())), maxBatchBytes: defaultMaxBatchBytes}
	topic.isReadOnly = len(detail.AuthorizedOperations) > 0 && !slices.Contains(detail.AuthorizedOperations, kadm.OpWrite)
	// The settings only allow earlier error messages; the server enforces them.
	resources, _ := client.DescribeTopicConfigs(ctx, name)
	for _, resource := range resources {
		for _, setting := range resource.Configs {
			if setting.Key == controller.CleanupPolicySetting {
				topic.isCompacted = strings.Contains(setting.MaybeValue(), "compact")
			}
			if setting.Key == "message.timestamp.type" {
				topic.usesLogAppendTime = setting.MaybeValue() == "LogAppendTime"
			}
			if size, err := strconv.ParseInt(setting.MaybeValue(), 10, 64); err == nil && setting.Key == "retention.bytes" {
				topic.retentionBytes = size
			}
			if size, err := strconv.Atoi(setting.MaybeValue()); err == nil && setting.Key == "max.message.bytes" {
				topic.maxBatchBytes = min(size, batch.MaxBytes)
			}
		}
	}
	return topic, nil
}
