package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

// runWithoutAction runs a command line up to the point at which the command would act.
func runWithoutAction(t *testing.T, arguments ...string) (exitCode int, output string) {
	root := NewRootCommand()
	for _, command := range getActionCommands(root) {
		command.Args, command.RunE = cobra.ArbitraryArgs, func(*cobra.Command, []string) error { return nil }
		command.Flags().VisitAll(func(flag *pflag.Flag) { delete(flag.Annotations, cobra.BashCompOneRequiredFlag) })
	}
	var buffer strings.Builder
	root.SetArgs(arguments)
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return executeCommand(t.Context(), root), buffer.String()
}

func TestEverySingleValuedFlagIsRefusedWhenRepeated(t *testing.T) {
	for _, command := range getActionCommands(NewRootCommand()) {
		path := strings.Fields(command.CommandPath())[1:]
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			argument := ""
			for _, value := range []string{flag.DefValue, "1", "1s", "0123456789abcdef"} {
				if value != "[]" && flag.Value.Set(value) == nil {
					argument = fmt.Sprintf("--%s=%s", flag.Name, value)
					break
				}
			}
			require.NotEmpty(t, argument, "no valid value for --%s of %s", flag.Name, path)
			exitCode, output := runWithoutAction(t, append(path, argument)...)
			require.Zero(t, exitCode, "%s %s: %s", path, argument, output)

			exitCode, output = runWithoutAction(t, append(path, argument, argument)...)
			if _, isList := flag.Value.(pflag.SliceValue); isList {
				require.Zero(t, exitCode, "%s %s: %s", path, argument, output)
			} else {
				require.Equal(t, exitError, exitCode, "%s %s", path, argument)
				require.Contains(t, output, "--"+flag.Name+" is given 2 times")
			}
		})
	}
}

func TestShellCompletionDoesNotCountAFlagTwice(t *testing.T) {
	exitCode, output := runWithoutAction(t, cobra.ShellCompRequestCmd, "serve", "--data-dir", "a", "--node")
	require.Zero(t, exitCode)
	require.Contains(t, output, "--node-id")
}

func TestTwoRateChangesAtOneTimeAreRefused(t *testing.T) {
	flags := benchFlags{duration: 1, rateChanges: []string{"60s=100", "1m=200"}}
	require.ErrorContains(t, flags.load(), "sets the rate at 1m0s twice")
}
