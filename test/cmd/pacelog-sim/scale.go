package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"pacelog/test/sim"
)

func newScaleCommand() *cobra.Command {
	const maxServerCount, maxGroupCount = 500, 50_000
	var serverCount, groupCount int
	command := &cobra.Command{
		Use: "scale", Short: "Simulate a large cluster, and print its idle traffic and how long elections take in virtual time", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if serverCount < sim.MinScaleServerCount || serverCount > maxServerCount || groupCount < 1 || groupCount > maxGroupCount {
				return fmt.Errorf("--servers %d must be from %d to %d, and --groups %d from 1 to %d",
					serverCount, sim.MinScaleServerCount, maxServerCount, groupCount, maxGroupCount)
			}
			return sim.RunScale(command.OutOrStdout(), serverCount, groupCount)
		},
	}
	command.Flags().IntVar(&serverCount, "servers", 200, "number of servers, four per rack")
	command.Flags().IntVar(&groupCount, "groups", 20_000, "number of groups; memory grows with servers times groups")
	return command
}
