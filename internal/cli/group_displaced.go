package cli

import (
	"bufio"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/vfs"
)

func newPrintDisplacedCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "print-displaced DIRECTORY",
		Short: "Print the records of a replica that a recovery has replaced",
		Long: `Print the records of a replica that a recovery has replaced, as lines of JSON. Run it on the node that the
status names. The last records may never have been acknowledged, and the first are usually in the recovered log too.`,
		Example: "  pacelog group print-displaced /var/lib/pacelog/displaced/17-5be0cd19137e2179",
		Args:    requireArguments("DIRECTORY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			encoder, decompressor := json.NewEncoder(output), kgo.DefaultDecompressor()
			encoder.SetEscapeHTML(false)
			err := recovery.ReadDisplaced(vfs.NewOS(), arguments[0], func(batches []byte) error {
				stored := &kmsg.FetchResponseTopicPartition{RecordBatches: batches}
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
		},
	}
}
