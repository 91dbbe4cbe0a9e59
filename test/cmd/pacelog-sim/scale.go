package main

import (
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"pacelog/test/sim"
)

func newScaleCommand() *cobra.Command {
	const maxServerCount, maxGroupCount = 600, 50_000
	var serverCount, groupCount int
	var profilePath string
	command := &cobra.Command{
		Use: "scale", Short: "Simulate a large cluster, and print the CPU time and traffic per server", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if serverCount < sim.MinScaleServerCount || serverCount > maxServerCount || groupCount < 1 || groupCount > maxGroupCount {
				return fmt.Errorf("--servers %d must be from %d to %d, and --groups %d from 1 to %d",
					serverCount, sim.MinScaleServerCount, maxServerCount, groupCount, maxGroupCount)
			}
			if profilePath != "" {
				file, err := os.Create(profilePath)
				if err != nil {
					return fmt.Errorf("--cpu-profile: %w", err)
				}
				defer file.Close()
				if err := pprof.StartCPUProfile(file); err != nil {
					return fmt.Errorf("--cpu-profile: %w", err)
				}
				defer pprof.StopCPUProfile()
			}
			return sim.RunScale(command.OutOrStdout(), serverCount, groupCount)
		},
	}
	command.Flags().IntVar(&serverCount, "servers", 200, "number of servers, four per rack")
	command.Flags().IntVar(&groupCount, "groups", 20_000, "number of groups; memory grows with servers times groups")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "file for a CPU profile, whose samples are labeled by step")
	return command
}
