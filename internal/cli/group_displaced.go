package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs"
)

const displacedDirectoryHelp = `DIRECTORY is a subdirectory of displaced/ in a node's data directory, as the status names it. With --group-id, it can
also be a data-* directory that no running node uses.`

// openDisplaced includes the parts of directory that are in the node's other data directories.
func openDisplaced(directory string, groupID uint64) (*recovery.Displaced, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	files, directory, err := datadir.OpenForReading(vfs.NewOS(), directory)
	if err != nil {
		return nil, err
	}
	return recovery.OpenDisplaced(files, directory, ids.Group(groupID))
}

func addGroupIDFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("group-id", 0, "`ID` of the group to read from a data-* directory, as 'group describe' shows it")
}

func newPrintDisplacedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "print-displaced DIRECTORY",
		Short: "Print the records that a recovery has left out of the log",
		Long: `Print the records that a recovery has left out of the log, as lines of JSON. Some may never have been acknowledged.
A directory whose name does not end with -export holds a whole replica, whose first records are usually in the log too.
` + displacedDirectoryHelp,
		Example: "  pacelog group print-displaced /var/lib/pacelog/displaced/17-0-export",
		Args:    requireArguments("DIRECTORY"),
	}
	groupID := addGroupIDFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		displaced, err := openDisplaced(arguments[0], *groupID)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		encoder, decompressor := json.NewEncoder(output), kgo.DefaultDecompressor()
		encoder.SetEscapeHTML(false)
		err = displaced.VisitBatches(func(data batch.Batch) error {
			stored := &kmsg.FetchResponseTopicPartition{RecordBatches: data}
			decoded, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, stored, decompressor, nil)
			for _, record := range decoded.Records {
				printed := newPrintedRecord(record)
				printed.Group = nil // the partition is not stored
				if err := encoder.Encode(printed); err != nil {
					return err
				}
			}
			return decoded.Err
		})
		return errors.Join(err, output.Flush())
	}
	return command
}
