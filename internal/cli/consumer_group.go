package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
)

const lagHelp = `Lag is the number of offsets from the committed offset to the end of the log, in the partitions that have a
committed offset. A total that starts with >= omits partitions whose leader did not answer.`

func newConsumerGroupCommand() *cobra.Command {
	return newParentCommand("consumer-group", "Inspect consumer groups and their lag",
		newConsumerGroupListCommand(), newConsumerGroupDescribeCommand())
}

func newConsumerGroupListCommand() *cobra.Command {
	return addWatchFlag(newAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the consumer groups with their lag",
		Long:    "List the consumer groups with their lag. The exit code is 1 if the list is incomplete.\n" + lagHelp,
		Example: "  pacelog consumer-group list",
	}, func(s *session, _ []string) error {
		list, err := show(s, func() (*api.ConsumerGroups, error) { return s.client.ListConsumerGroups(s.ctx) }, renderConsumerGroups)
		if err == nil && list != nil && list.IsIncomplete {
			return errors.New("not every coordinator answered; see 'pacelog cluster status'")
		}
		return err
	}))
}

func renderConsumerGroups(w io.Writer, list *api.ConsumerGroups) {
	writeRow(w, "CONSUMER GROUP", "STATE", "MEMBERS", "LAG", "LAST COMMIT", "TOPICS")
	for _, group := range list.ConsumerGroups {
		var topics []string
		for _, topic := range group.Topics {
			topics = append(topics, topic.Topic)
		}
		writeRow(w, formatClientText(group.Name), group.State, group.MemberCount, formatTotalLag(&group),
			formatCommitAge(group.LastCommitTime), formatList(topics))
	}
	if list.IsIncomplete {
		fmt.Fprintln(w, "The list is incomplete.")
	}
}

func newConsumerGroupDescribeCommand() *cobra.Command {
	var showsAll bool
	command := addWatchFlag(newAdminCommand(&cobra.Command{
		Use:     "describe NAME",
		Short:   "Show a consumer group's members and its lag in each partition",
		Long:    "Show a consumer group's members and its lag in each partition.\n" + lagHelp,
		Example: "  pacelog consumer-group describe billing\n  pacelog consumer-group describe billing --all",
	}, func(s *session, arguments []string) error {
		_, err := show(s, func() (*api.ConsumerGroupDetail, error) { return s.client.DescribeConsumerGroup(s.ctx, arguments[0]) },
			func(w io.Writer, group *api.ConsumerGroupDetail) { renderConsumerGroup(w, group, showsAll) })
		return err
	}))
	command.Flags().BoolVar(&showsAll, "all", false, "show every partition")
	return command
}

func renderConsumerGroup(w io.Writer, group *api.ConsumerGroupDetail, showsAll bool) {
	fmt.Fprintf(w, "Consumer group %s: %s, %s, coordinated by node %d\n",
		formatClientText(group.Name), group.State, formatCount(group.MemberCount, "member"), group.Coordinator)
	fmt.Fprintf(w, "Lag: %s\nLast commit: %s\n", formatTotalLag(&group.ConsumerGroup), formatCommitAge(group.LastCommitTime))
	if len(group.Members) > 0 {
		renderConsumerMembers(w, group)
	}
	partitions := group.Partitions
	if !showsAll && len(partitions) > maxListedItemCount {
		partitions = slices.SortedStableFunc(slices.Values(partitions), func(a, b api.ConsumerPartition) int {
			return cmp.Compare(getKnownLag(b), getKnownLag(a))
		})[:maxListedItemCount]
	}
	fmt.Fprintln(w)
	writeRow(w, "PARTITION", "COMMITTED", "END", "LAG", "MEMBER")
	for _, partition := range partitions {
		writeRow(w, fmt.Sprintf("%s:%d", partition.Topic, partition.Partition), formatOffset(partition.CommittedOffset),
			formatOffset(partition.LogEnd), formatOffset(partition.Lag), formatClientText(partition.MemberID))
	}
	if omittedCount := len(group.Partitions) - len(partitions); omittedCount > 0 {
		fmt.Fprintf(w, "... and %d more; the largest lag comes first; --all shows the rest\n", omittedCount)
	}
}

func renderConsumerMembers(w io.Writer, group *api.ConsumerGroupDetail) {
	partitionCounts := map[string]int{}
	for _, partition := range group.Partitions {
		partitionCounts[partition.MemberID]++
	}
	fmt.Fprintln(w)
	writeRow(w, "MEMBER", "CLIENT ID", "HOST", "PARTITIONS")
	for _, member := range group.Members {
		writeRow(w, formatClientText(member.ID), formatClientText(member.ClientID), member.Host, partitionCounts[member.ID])
	}
}

func getKnownLag(partition api.ConsumerPartition) int64 {
	if partition.Lag == nil {
		return 0
	}
	return *partition.Lag
}

func formatTotalLag(group *api.ConsumerGroup) string {
	switch {
	case len(group.Topics) == 0:
		return "-"
	case group.UnreportedPartitionCount > 0:
		return fmt.Sprintf(">=%d", group.OffsetCount)
	}
	return fmt.Sprint(group.OffsetCount)
}

func formatOffset(offset *int64) string {
	if offset == nil {
		return "-"
	}
	return fmt.Sprint(*offset)
}

func formatCommitAge(commitTime time.Time) string {
	if commitTime.IsZero() {
		return "never"
	}
	return formatSeconds(max(0, time.Since(commitTime).Seconds())) + " ago"
}

// formatClientText quotes a name that a client chose if it has a control character, which could forge a row or a column.
func formatClientText(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return cmp.Or(text, "-")
}
