// Command pacelog-fleet records and reports the conditions of a run on separate machines; see bench/fleet/README.md.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "pacelog-fleet", Short: "Record and report a run on separate machines", SilenceUsage: true}
	root.AddCommand(newProbeCommand(), newReportCommand(), newAccountingCommand(), newCatchUpCommand(), newTransferCommand(), newKafkaTopicCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
