// Command pacelog-sim runs the deterministic simulator; see test/sim/README.md.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "pacelog-sim", Short: "Simulate pacelog clusters under faults, from seeds", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newTraceCommand(), newMutateCommand(), newScaleCommand())
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "pacelog-sim:", err)
		os.Exit(1)
	}
}
