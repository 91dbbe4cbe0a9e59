package cli

import (
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
)

func newTopicDeleteCommand() *cobra.Command {
	var isPurge bool
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "delete TOPIC",
		Short: "Delete a topic and its records",
		Long: `Delete a topic. Its records stay on disk for deleted.topic.retention, a day by default, so that
'pacelog topic undelete' can bring it back. They are purged earlier if a disk is nearly full.`,
		Example: "  pacelog topic delete events\n  pacelog topic delete events --purge",
	}, func(s *session, arguments []string) error {
		topic, err := s.client.DescribeTopic(s.ctx, arguments[0])
		if err != nil {
			return err
		}
		consequence := "; unless it is undeleted in time, that is for good"
		if isPurge {
			consequence = " for good"
		}
		if err := s.confirm("This deletes topic %s and all of its records%s. Its leaders report %s%s.", topic.Name, consequence,
			formatBytes(topic.RawBytes), describeUncountedGroups(topic)); err != nil {
			return err
		}
		result, err := s.client.DeleteOrPurgeTopic(s.ctx, topic.Name, topic.ID, isPurge)
		if err != nil {
			return err
		}
		summary := struct {
			api.Topic
			PurgeTime time.Time `json:"purge_time,omitzero"`
		}{topic.Topic, result.PurgeTime}
		if result.PurgeTime.IsZero() {
			return s.printMessage(summary, "Deleted topic %s.", topic.Name)
		}
		return s.printMessage(summary, "Deleted topic %s.\n'pacelog topic undelete' can bring it back until %s.", topic.Name, formatTime(result.PurgeTime))
	}))
	command.Flags().BoolVar(&isPurge, "purge", false, "remove the records now, so that the topic cannot be undeleted")
	return command
}

func newTopicUndeleteCommand() *cobra.Command {
	var id string
	command := newAdminCommand(&cobra.Command{
		Use:     "undelete TOPIC",
		Short:   "Bring a deleted topic back, with its records, settings and consumer offsets",
		Example: "  pacelog topic list --deleted\n  pacelog topic undelete events",
	}, func(s *session, arguments []string) error {
		topic, err := s.client.UndeleteTopic(s.ctx, arguments[0], id)
		if err != nil {
			return err
		}
		return s.printMessage(topic, "Undeleted topic %s.", summarizeTopic(topic))
	})
	command.Flags().StringVar(&id, "topic-id", "", "`ID` that 'topic list --deleted' shows (default: the last deleted topic of that name)")
	return command
}

func newTopicPurgeCommand() *cobra.Command {
	var id string
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:     "purge TOPIC",
		Short:   "Remove the records of a deleted topic now, or abandon its restore",
		Example: "  pacelog topic purge events",
	}, func(s *session, arguments []string) error {
		if err := s.confirm("This abandons the unfinished restore of topic %s or, without one, removes the records of the deleted topic for good. "+
			"A live topic of that name is not changed.", arguments[0]); err != nil {
			return err
		}
		if err := s.client.PurgeTopic(s.ctx, arguments[0], id); err != nil {
			return err
		}
		// The response does not say which of the two it did.
		list, err := s.client.ListDeletedTopics(s.ctx)
		if err == nil && id == "" && !list.IsUnconfirmed && slices.ContainsFunc(list.Topics, func(topic api.DeletedTopic) bool { return topic.Name == arguments[0] }) {
			return s.printMessage(map[string]string{"name": arguments[0]}, "Abandoned the restore of topic %s. The deleted topic of that name is kept; "+
				"repeat the command to purge it.", arguments[0])
		}
		return s.printMessage(map[string]string{"name": arguments[0]}, "Purged the deleted topic %s.", arguments[0])
	}))
	command.Flags().StringVar(&id, "topic-id", "", "`ID` that 'topic list --deleted' shows (default: all deleted topics of that name)")
	return command
}

func showDeletedTopics(s *session) error {
	_, err := show(s, func() (*api.DeletedTopics, error) { return s.client.ListDeletedTopics(s.ctx) }, func(w io.Writer, list *api.DeletedTopics) {
		s.warnIfUnconfirmed(list.IsUnconfirmed)
		writeRow(w, "TOPIC", "GROUPS", "DELETED", "PURGED AT", "ID")
		for _, topic := range list.Topics {
			writeRow(w, topic.Name, topic.GroupCount, formatTime(topic.DeletionTime), formatTime(topic.PurgeTime), topic.ID)
		}
	})
	return err
}
