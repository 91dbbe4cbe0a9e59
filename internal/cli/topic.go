package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
)

func newTopicCommand() *cobra.Command {
	return newParentCommand("topic", "Create, inspect, change and delete topics",
		newTopicCreateCommand(), newTopicListCommand(), newTopicDescribeCommand(),
		newTopicAlterCommand(), newTopicCompactCommand(), newTopicDeleteCommand(), newTopicUndeleteCommand(), newTopicPurgeCommand())
}

// decimalCount is an int flag for which a leading zero does not mean octal.
type decimalCount int

func (c *decimalCount) String() string { return strconv.Itoa(int(*c)) }

func (*decimalCount) Type() string { return "int" }

func (c *decimalCount) Set(text string) error {
	count, err := strconv.Atoi(text)
	*c = decimalCount(count)
	return err
}

// topicFlags are shared by create and alter.
type topicFlags struct {
	groupCount, replicaCount int
	policy                   string
	assignments              []string
}

func (f *topicFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().Var((*decimalCount)(&f.groupCount), "groups", "`number` of partitions")
	return f.registerSettings(command)
}

func (f *topicFlags) registerSettings(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.Var((*decimalCount)(&f.replicaCount), "replicas", "`number` of replicas per partition: 3 or 5, or 1 on a single node")
	flags.StringVar(&f.policy, "policy", "", "cleanup `policy`: delete, compact or compact,delete")
	flags.StringArrayVar(&f.assignments, "set", nil, "topic setting as `NAME=VALUE`, such as retention.ms=86400000; repeatable")
	return command
}

func (f *topicFlags) getConfig(command *cobra.Command) (map[string]string, error) {
	for name, count := range map[string]int{"groups": f.groupCount, "replicas": f.replicaCount} {
		if command.Flags().Changed(name) && count < 1 {
			return nil, fmt.Errorf("--%s %d is not positive", name, count)
		}
	}
	assignments := f.assignments
	if f.policy != "" {
		assignments = append(assignments, controller.CleanupPolicySetting+"="+f.policy)
	}
	return parseAssignments(assignments)
}

// getNewConfig is getConfig for a topic that does not exist yet.
func (f *topicFlags) getNewConfig(command *cobra.Command) (map[string]string, error) {
	config, err := f.getConfig(command)
	if err == nil && config[controller.CleanupPolicySetting] == "" {
		return nil, errors.New("--policy is required: delete (drops records after 7 days), compact (keeps the latest per key of older history) or compact,delete")
	}
	return config, err
}

func newTopicCreateCommand() *cobra.Command {
	var flags topicFlags
	return flags.register(newAdminCommand(&cobra.Command{
		Use:   "create TOPIC",
		Short: "Create a topic",
		Long: `Create a topic, by default with 1 partition and 3 replicas. --policy is required, because each policy
discards history:

  delete   drops records older than retention.ms (7 days) or beyond retention.bytes (no limit)
  compact  keeps the newest compaction.retain.bytes (2 GiB per partition) whole, and of older
           records only the latest per key`,
		Example: `  pacelog topic create events --policy delete --groups 6
  pacelog topic create telemetry --policy compact --groups 2000 --replicas 5
  pacelog topic create audit --policy delete --set retention.ms=-1`,
	}, func(s *session, arguments []string) error {
		config, err := flags.getNewConfig(s.command)
		if err != nil {
			return err
		}
		topic, err := s.client.CreateTopic(s.ctx, api.CreateTopicRequest{Name: arguments[0], GroupCount: flags.groupCount, ReplicaCount: flags.replicaCount, Config: config})
		if err != nil {
			return err
		}
		return s.printMessage(topic, "Created topic %s.", summarizeTopic(topic))
	}))
}

func summarizeTopic(topic *api.Topic) string {
	text := fmt.Sprintf("%s: %s, %s each, policy %s", topic.Name, formatCount(topic.GroupCount, "group"), formatCount(topic.ReplicaCount, "replica"), topic.CleanupPolicy)
	if topic.LeaderlessGroupCount > 0 {
		text += fmt.Sprintf(", %d without a leader", topic.LeaderlessGroupCount)
	}
	return text
}

func (s *session) warnIfUnconfirmed(isUnconfirmed bool) {
	if isUnconfirmed {
		s.command.PrintErrln("Warning: no metadata leader has confirmed this answer, so it may lack recent changes.")
	}
}

func newTopicListCommand() *cobra.Command {
	var showsDeleted bool
	command := newAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the topics with their append rates",
		Example: "  pacelog topic list",
	}, func(s *session, _ []string) error {
		if showsDeleted {
			return showDeletedTopics(s)
		}
		_, err := show(s, func() (*api.Topics, error) { return s.client.ListTopics(s.ctx) }, func(w io.Writer, list *api.Topics) {
			s.warnIfUnconfirmed(list.IsUnconfirmed)
			writeRow(w, "TOPIC", "GROUPS", "REPLICAS", "POLICY", "LEADERLESS", "RECORDS/S", "RATE")
			for _, topic := range list.Topics {
				recordRate, byteRate := "-", "-"
				if rate := topic.Rate; rate != nil {
					recordRate, byteRate = formatRecordRate(rate.RecordsPerSecond), formatRate(rate.BytesPerSecond)
				}
				writeRow(w, topic.Name, topic.GroupCount, topic.ReplicaCount, topic.CleanupPolicy, topic.LeaderlessGroupCount, recordRate, byteRate)
			}
		})
		return err
	})
	command.Flags().BoolVar(&showsDeleted, "deleted", false, "list the deleted topics that can be undeleted instead")
	return command
}

func newTopicDescribeCommand() *cobra.Command {
	var showsAll bool
	command := addWatchFlag(newAdminCommand(&cobra.Command{
		Use:     "describe TOPIC",
		Short:   "Show a topic's settings, history and partitions",
		Example: "  pacelog topic describe telemetry\n  pacelog topic describe telemetry --all",
	}, func(s *session, arguments []string) error {
		_, err := show(s, func() (*api.TopicDetail, error) { return s.client.DescribeTopic(s.ctx, arguments[0]) },
			func(w io.Writer, topic *api.TopicDetail) {
				s.warnIfUnconfirmed(topic.IsUnconfirmed)
				renderTopic(w, topic, showsAll)
			})
		return err
	}))
	command.Flags().BoolVar(&showsAll, "all", false, "show every partition and every setting")
	return command
}

func renderTopic(w io.Writer, topic *api.TopicDetail, showsAll bool) {
	fmt.Fprintln(w, "Topic", summarizeTopic(&topic.Topic))
	fmt.Fprintf(w, "Size of one copy: %s, %s on disk%s\n", formatBytes(topic.RawBytes), formatBytes(topic.StoredBytes), describeUncountedGroups(topic))
	if topic.LeaderlessGroupCount > 0 {
		fmt.Fprintln(w, "Size and history cover only the groups that have a leader.")
	}
	if rate := topic.Rate; rate != nil {
		fmt.Fprintf(w, "Appends: %s records/s, %s\n", formatRecordRate(rate.RecordsPerSecond), formatRate(rate.BytesPerSecond))
	}
	fmt.Fprintf(w, "Whole history: %s\n\n", describeHistory(topic.WholeHistorySince))

	writeRow(w, "SETTING", "VALUE")
	for _, setting := range topic.Config {
		if showsAll || setting.IsOverride || isRetentionSetting(setting.Name, topic.CleanupPolicy) {
			if setting.HasNoEffect {
				setting.Value += " (no effect)"
			}
			writeRow(w, setting.Name, setting.Value)
		}
	}
	groups := topic.Groups
	if !showsAll && len(groups) > maxListedItemCount {
		healthy := slices.DeleteFunc(slices.Clone(groups), func(group api.Group) bool { return group.Health != api.GroupHealthy })
		unhealthy := slices.DeleteFunc(slices.Clone(groups), func(group api.Group) bool { return group.Health == api.GroupHealthy })
		slices.SortStableFunc(healthy, func(a, b api.Group) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
		groups = append(unhealthy, healthy...)[:maxListedItemCount]
	}
	fmt.Fprintln(w)
	writeRow(w, "GROUP", "HEALTH", "LEADER", "VOTERS", "IN STEP", "START", "END", "SIZE", "RATE", "RECORDS/S")
	for _, group := range groups {
		cells := []any{group.Name, group.Health, formatNodeID(group.Leader), formatList(group.Voters), formatList(group.InStep)}
		if group.Health == api.GroupLeaderless || group.IsUnreported {
			writeRow(w, append(cells, "-", "-", "-", "-", "-")...)
		} else {
			cells = append(cells, group.LogStart, group.LogEnd, formatBytes(group.RawBytes))
			writeRow(w, append(cells, formatRate(group.BytesPerSecond), formatRecordRate(group.RecordsPerSecond))...)
		}
	}
	if len(groups) < len(topic.Groups) {
		fmt.Fprintf(w, "... and %d more; unhealthy groups come first, then the busiest; --all shows the rest\n", len(topic.Groups)-len(groups))
	}
}

func formatRecordRate(recordsPerSecond float64) string { return fmt.Sprintf("%.0f", recordsPerSecond) }

// isRetentionSetting reports whether a setting decides what a topic with the given policy discards.
func isRetentionSetting(name, policy string) bool {
	return name == controller.CleanupPolicySetting ||
		strings.Contains(policy, "delete") && strings.HasPrefix(name, "retention.") ||
		strings.Contains(policy, "compact") && (name == controller.CompactionRetainBytesSetting || name == "delete.retention.ms")
}

func describeHistory(since time.Time) string {
	if since.IsZero() {
		return "since the first record"
	}
	return fmt.Sprintf("since %s (%s ago)", formatTime(since), formatSeconds(time.Since(since).Seconds()))
}

func newTopicAlterCommand() *cobra.Command {
	var flags topicFlags
	var unset []string
	var clearsAssignments bool
	command := addForceFlag(flags.register(newAdminCommand(&cobra.Command{
		Use:   "alter TOPIC",
		Short: "Change a topic's settings, replica count or partition count",
		Example: `  pacelog topic alter telemetry --replicas 5
  pacelog topic alter events --set retention.ms=86400000
  pacelog topic alter events --unset retention.ms`,
	}, func(s *session, arguments []string) error {
		config, err := flags.getConfig(s.command)
		if err != nil {
			return err
		}
		if len(config)+len(unset)+flags.groupCount+flags.replicaCount == 0 && !clearsAssignments {
			return errors.New("nothing to change; give --groups, --replicas, --policy, --set, --unset or --clear-assignments")
		}
		current, err := s.client.DescribeTopic(s.ctx, arguments[0])
		if err != nil {
			return err
		}
		var consequences []string
		for _, name := range append(slices.Sorted(maps.Keys(config)), unset...) {
			isLag := name == controller.MinCompactionLagSetting || name == controller.MaxCompactionLagSetting
			mayDiscard := isRetentionSetting(name, current.CleanupPolicy) || isLag && strings.Contains(current.CleanupPolicy, "compact")
			if mayDiscard && getSettingValue(current.Config, name) != "" {
				consequences = append(consequences, fmt.Sprintf("Changing %s from %s can discard records for good.", name, getSettingValue(current.Config, name)))
			}
		}
		if flags.groupCount > current.GroupCount {
			consequences = append(consequences, "With more groups, keys map to other groups, so a key's old and new records have no order. Groups cannot be removed.")
		}
		if flags.replicaCount == 1 && current.ReplicaCount > 1 {
			consequences = append(consequences, "With 1 replica, the loss of one disk loses records for good.")
		}
		if len(consequences) > 0 {
			if err := s.confirm("%s", strings.Join(consequences, "\n")); err != nil {
				return err
			}
		}
		topic, err := s.client.AlterTopic(s.ctx, api.AlterTopicRequest{
			Name: arguments[0], GroupCount: flags.groupCount, ReplicaCount: flags.replicaCount, SetConfig: config, UnsetConfig: unset, ClearsAssignments: clearsAssignments,
		})
		if err != nil {
			return err
		}
		if topic.ReplicaCount != current.ReplicaCount {
			return s.printMessage(topic, "Altered topic %s.\nReplicas change in the background; see 'pacelog cluster status'.", summarizeTopic(topic))
		}
		return s.printMessage(topic, "Altered topic %s.", summarizeTopic(topic))
	})))
	command.Flags().StringSliceVar(&unset, "unset", nil, "`names` of settings to return to their defaults")
	command.Flags().BoolVar(&clearsAssignments, "clear-assignments", false, "return the partitions that a Kafka tool has assigned to nodes to automatic placement")
	return command
}

func newTopicCompactCommand() *cobra.Command {
	var retainSize byteSize
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:     "compact TOPIC",
		Short:   "Compact a topic now",
		Long:    "Keep only the latest record per key of a compacted topic's older history, without waiting for it to grow.",
		Example: "  pacelog topic compact telemetry\n  pacelog topic compact telemetry --retain 100MiB --force",
	}, func(s *session, arguments []string) error {
		topic, err := s.client.DescribeTopic(s.ctx, arguments[0])
		if err != nil {
			return err
		}
		if !strings.Contains(topic.CleanupPolicy, "compact") {
			return fmt.Errorf("topic %s has the policy %s; only a topic with the policy compact can be compacted", topic.Name, topic.CleanupPolicy)
		}
		retainBytes := int64(retainSize)
		request := api.CompactRequest{RetainBytes: &retainBytes}
		if !s.command.Flags().Changed("retain") {
			request.RetainBytes = nil // the setting may change before the groups compact
			if retainBytes, err = strconv.ParseInt(getSettingValue(topic.Config, controller.CompactionRetainBytesSetting), 10, 64); err != nil {
				return err
			}
		}
		if err := s.confirm("This discards all but the latest record per key of topic %s, except in the newest %s of each group.", topic.Name, formatBytes(retainBytes)); err != nil {
			return err
		}
		result, err := s.client.CompactTopic(s.ctx, topic.Name, request)
		if err != nil {
			return err
		}
		return s.printMessage(result, "Compacting %s in the background; the newest %s of each stay whole.", formatCount(result.GroupCount, "group"), formatBytes(result.RetainBytes))
	}))
	command.Flags().Var(&retainSize, "retain", "newest part of each partition that stays whole (default: compaction.retain.bytes)")
	command.Flags().Lookup("retain").DefValue = "0"
	return command
}

// describeUncountedGroups qualifies a topic's size, which only leaders report.
func describeUncountedGroups(topic *api.TopicDetail) string {
	count := 0
	for _, group := range topic.Groups {
		if group.Health == api.GroupLeaderless {
			count++
		}
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("; the size of %s without a leader is unknown", formatCount(count, "group"))
}
