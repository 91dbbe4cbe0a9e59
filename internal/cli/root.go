// Package cli implements the commands of the pacelog binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/server"
	"pacelog/internal/version"
)

// Exit codes besides 0.
const (
	exitError      = 1
	exitAnswerIsNo = 2
)

// Execute runs the command line of the process and returns its exit code. The first SIGINT or SIGTERM
// cancels the command's context; the second ends the process.
func Execute() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return executeCommand(ctx, NewRootCommand())
}

func executeCommand(ctx context.Context, root *cobra.Command) int {
	switch err := root.ExecuteContext(ctx); {
	case err == nil:
		return 0
	case errors.Is(err, errAnswerIsNo):
		return exitAnswerIsNo
	default:
		root.PrintErrln("pacelog:", describeError(err))
		return exitError
	}
}

// describeError leaves out the request URL with which net/http wraps a failure, and names the flags that
// fix a failed login.
func describeError(err error) string {
	text := err.Error()
	if requestErr := new(url.Error); errors.As(err, &requestErr) {
		text = strings.Replace(text, requestErr.Error(), requestErr.Err.Error(), 1)
	}
	if refusal := new(api.Error); errors.As(err, &refusal) {
		switch {
		case refusal.StatusCode == http.StatusUnauthorized:
			text += "; give --user with its password, or the admin directory of 'pacelog cert create' as --tls-dir"
		case refusal.Code == "" && strings.Contains(refusal.Message, "HTTPS server"):
			text = "--server uses TLS; give --tls-dir, such as the admin directory of 'pacelog cert create'"
		}
	}
	if errors.Is(err, context.Canceled) {
		return "interrupted"
	}
	return removeControls(text)
}

// NewRootCommand returns the command line of pacelog.
func NewRootCommand() *cobra.Command {
	root := newParentCommand("pacelog", "A replicated log whose replicas catch up without slowing live traffic")
	root.Example = `  pacelog dev           # start a local cluster
  pacelog dev --demo    # kill and restart a rack under load, and verify the result`
	root.Version = version.Get()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("Run:", newDevCommand(), NewServeCommand(server.Dependencies{}))
	addSection("Records:", newProduceCommand(), newConsumeCommand(), newGetCommand(), newBenchCommand())
	addSection("Operate:", newClusterCommand(), newNodeCommand(), newTopicCommand(), newGroupCommand(), newConsumerGroupCommand(),
		newBackupCommand())
	addSection("Secure:", newCertCommand(), newUserCommand(), newACLCommand())
	countFlagOccurrences(root)
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkRepeatedFlags(command) }
	return root
}

// newParentCommand returns a command that only holds others, and fails on an unknown one.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("unknown command %q; did you mean '%s %s'?", arguments[0], command.CommandPath(), suggestions[0])
			}
			return fmt.Errorf("unknown command %q; see '%s --help'", arguments[0], command.CommandPath())
		},
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(children...)
	return parent
}
