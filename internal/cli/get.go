package cli

import (
	"fmt"
	"net/url"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
)

func newGetCommand() *cobra.Command {
	var group int32
	var partitioner string
	var command *cobra.Command
	command = newAdminCommand(&cobra.Command{
		Use:   "get TOPIC KEY",
		Short: "Print the latest value of a key",
		Long: `Print the latest committed value of a key, and a newline. It fails if the key has no record, or
its last one is a tombstone. The first lookup in a partition waits until the leader has indexed it.

Without --partitioner or --group, it searches every partition, and fails if another has a record that
is not older, or if compaction or retention may have removed a newer record from the partition that
another partitioner gives the key.`,
		Example: `  pacelog get shipments SHIP-1042 --partitioner murmur2
  pacelog get shipments SHIP-1042 --json`,
	}, func(s *session, arguments []string) error {
		query := url.Values{"key": {arguments[1]}, "encoding": {"base64"}, "partitioner": {partitioner}}
		if command.Flags().Changed("group") {
			query.Set("partition", fmt.Sprint(group))
		}
		latest, err := retryTransient(s.ctx, s.connection.timeout, func() (*api.LatestRecord, error) {
			return s.client.GetLatestRecord(s.ctx, arguments[0], query)
		})
		if err != nil {
			return err
		}
		if s.isJSON {
			return s.print(latest, nil)
		}
		_, err = command.OutOrStdout().Write(append(latest.Record.Value, '\n'))
		return err
	})
	command.Flags().Int32Var(&group, "group", 0, "`index` of the partition to search (default: those of the partitioner)")
	command.Flags().StringVar(&partitioner, "partitioner", "any", "`name` of the producers' partitioner: murmur2 (Java, franz-go, pacelog), crc32 (librdkafka) or any")
	return command
}
