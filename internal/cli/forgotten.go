package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

const groupIDsHelp = "IDS is a list of group IDs and ranges, such as 5-8,12."

func newForgottenCommand() *cobra.Command {
	return newParentCommand("forgotten", "Adopt or delete groups that a recovery of the metadata group has lost",
		newForgottenListCommand(), newForgottenAdoptCommand(), newForgottenDeleteCommand())
}

func parseGroupIDs(text string) (groups []ids.Group, err error) {
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 63)
		last, lastErr := strconv.ParseUint(lastText, 10, 63)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("%q is neither a group ID nor an ascending range of them", part)
		}
		if last-first >= uint64(controller.MaxGroups-len(groups)) {
			return nil, fmt.Errorf("%.100q names more than %d groups", text, controller.MaxGroups)
		}
		for id := first; id <= last; id++ {
			groups = append(groups, ids.Group(id))
		}
	}
	return groups, nil
}

func newForgottenListCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "list",
		Short: "List the groups that have replicas but no topic",
		Long: `List the groups that have replicas on reachable nodes but no topic. The groups that one command created
have consecutive IDs, in the order of their partitions.`,
		Example: "  pacelog group forgotten list",
	}, func(s *session, _ []string) error {
		_, err := show(s, func() (*api.ForgottenGroups, error) { return s.client.ListForgottenGroups(s.ctx) }, func(w io.Writer, list *api.ForgottenGroups) {
			writeRow(w, "ID", "NODES", "LOG START", "LOG END", "SIZE")
			for _, group := range list.Groups {
				if len(group.Voters) == 0 {
					writeRow(w, group.ID, formatList(group.Nodes), "-", "-", "quarantined or fenced")
				} else {
					writeRow(w, group.ID, formatList(group.Nodes), group.LogStart, group.LogEnd, formatBytes(group.RawBytes))
				}
			}
		})
		return err
	})
}

func newForgottenAdoptCommand() *cobra.Command {
	var flags topicFlags
	return flags.registerSettings(newAdminCommand(&cobra.Command{
		Use:   "adopt TOPIC IDS",
		Short: "Create a topic from forgotten groups",
		Long: `Create a topic whose partitions are these forgotten groups, in the given order, with their records.
The policy and the settings apply to those records at once, so give the ones that the lost topic had.
A group that has only quarantined or fenced copies then needs 'group recover', the latter with --fenced-source.
` + groupIDsHelp,
		Example: "  pacelog group forgotten adopt events 5-10 --policy delete --set retention.ms=-1",
	}, func(s *session, arguments []string) error {
		config, configErr := flags.getNewConfig(s.command)
		groups, groupsErr := parseGroupIDs(arguments[1])
		if err := errors.Join(configErr, groupsErr); err != nil {
			return err
		}
		topic, err := s.client.AdoptTopic(s.ctx, api.AdoptTopicRequest{Name: arguments[0], Groups: groups, ReplicaCount: flags.replicaCount, Config: config})
		if err != nil {
			return err
		}
		return s.printMessage(topic, "Created topic %s.", summarizeTopic(topic))
	}))
}

func newForgottenDeleteCommand() *cobra.Command {
	return addForceFlag(newAdminCommand(&cobra.Command{
		Use:     "delete IDS",
		Short:   "Delete forgotten groups and their records",
		Long:    "Delete forgotten groups and their records, also on nodes that return later.\n" + groupIDsHelp,
		Example: "  pacelog group forgotten delete 5-10",
	}, func(s *session, arguments []string) error {
		groups, err := parseGroupIDs(arguments[0])
		if err != nil {
			return err
		}
		count := formatCount(len(groups), "forgotten group")
		if err := s.confirm("This deletes %s and all of their records.", count); err != nil {
			return err
		}
		if err := s.client.DeleteForgottenGroups(s.ctx, api.DeleteForgottenRequest{Groups: groups}); err != nil {
			return err
		}
		return s.printMessage(api.Empty{}, "Deleted %s.", count)
	}))
}
