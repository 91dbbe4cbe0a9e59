package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/retry"
)

const (
	watchInterval = time.Second
	pollInterval  = 200 * time.Millisecond
	// progressInterval keeps a long wait readable in a log.
	progressInterval = 5 * time.Second
	clearScreen      = "\x1b[H\x1b[2J"
)

// errAnswerIsNo ends a command that has printed a negative answer, such as an unhealthy cluster.
var errAnswerIsNo = errors.New("the answer is no")

// session is one run of a command that uses the admin API.
type session struct {
	*output
	ctx        context.Context
	connection *connectionFlags
	client     *api.Client
}

// newAdminCommand completes command with the connection and output flags, and with run.
func newAdminCommand(command *cobra.Command, run func(s *session, arguments []string) error) *cobra.Command {
	s := &session{output: addOutputFlags(command), connection: addConnectionFlags(command)}
	command.Args = requireArguments(strings.Fields(command.Use)[1:]...)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := s.connect(command.Context()); err != nil {
			return err
		}
		return run(s, arguments)
	}
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
		return s.completeArgument(command, len(arguments))
	}
	return command
}

func (s *session) connect(ctx context.Context) (err error) {
	s.ctx = ctx
	if err = s.connection.load(); err == nil {
		s.client, err = s.connection.newAdminClient()
	}
	return err
}

// completeArgument offers the cluster's names for the positional argument at index.
func (s *session) completeArgument(command *cobra.Command, index int) ([]string, cobra.ShellCompDirective) {
	placeholders := strings.Fields(command.Use)[1:]
	if len(placeholders) == 0 || index >= len(placeholders) && !strings.Contains(command.Use, "...") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	placeholder := strings.Trim(placeholders[min(index, len(placeholders)-1)], "[].")
	if placeholder == "FILE" || placeholder == "DIRECTORY" {
		return nil, cobra.ShellCompDirectiveDefault
	}
	ctx, cancel := context.WithTimeout(command.Context(), 2*time.Second)
	defer cancel()
	if s.connect(ctx) != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	var names []string
	switch placeholder {
	case "TOPIC":
		if list, err := s.client.ListTopics(ctx); err == nil {
			for _, topic := range list.Topics {
				names = append(names, topic.Name)
			}
		}
	case "NODE":
		if list, err := s.client.ListNodes(ctx); err == nil {
			for _, node := range list.Nodes {
				names = append(names, fmt.Sprint(node.ID))
			}
		}
	case "USER":
		if list, err := s.client.ListUsers(ctx); err == nil {
			names = list.Users
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func addWatchFlag(command *cobra.Command) *cobra.Command {
	command.Flags().BoolP("watch", "w", false, "print again every second, until Ctrl-C")
	return command
}

// show prints the result of get once and returns it, or with --watch repeats that until interrupted.
func show[T any](s *session, get func() (*T, error), render func(io.Writer, *T)) (*T, error) {
	isWatching, _ := s.command.Flags().GetBool("watch") // false for a command without the flag
	for {
		value, err := get()
		if isWatching && s.ctx.Err() != nil {
			return nil, nil
		}
		if isWatching && !s.isJSON && isTerminal(s.command.OutOrStdout()) {
			fmt.Fprint(s.command.OutOrStdout(), clearScreen)
		}
		if err == nil {
			err = s.print(value, func(w io.Writer) { render(w, value) })
		}
		if !isWatching || err != nil && !isTransient(err) {
			return value, err
		}
		if err != nil {
			s.command.PrintErrln(describeError(err))
		} else if !s.isJSON {
			fmt.Fprintln(s.command.OutOrStdout())
		}
		if !retry.Sleep(s.ctx, watchInterval) {
			return nil, nil
		}
	}
}

// waitUntil polls getObstacle until it returns "", and reports obstacles and transient errors on standard
// error. A timeout of 0 means none.
func (s *session) waitUntil(timeout time.Duration, getObstacle func() (string, error)) error {
	// A short wait prints nothing.
	reportTime := time.Now().Add(time.Second - progressInterval)
	for start := time.Now(); ; {
		obstacle, err := getObstacle()
		if isTransient(err) && s.ctx.Err() == nil {
			obstacle = describeError(err)
		} else if err != nil || obstacle == "" {
			return err
		}
		if timeout > 0 && time.Since(start) > timeout {
			return fmt.Errorf("timed out after %s: %s", timeout, obstacle)
		}
		if time.Since(reportTime) >= progressInterval {
			s.command.PrintErrln("  waiting:", removeControls(obstacle))
			reportTime = time.Now()
		}
		if !retry.Sleep(s.ctx, pollInterval) {
			return s.ctx.Err()
		}
	}
}

func addForceFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("force", false, "do not ask for confirmation")
	return command
}

// confirm states a consequence and asks whether to go on, unless --force is given.
func (s *session) confirm(format string, arguments ...any) error {
	if isForced, err := s.command.Flags().GetBool("force"); isForced || err != nil {
		return err
	}
	s.command.PrintErrf(format+"\nContinue? [y/N] ", arguments...)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(s.command.InOrStdin()).ReadString('\n') // no answer declines
		answers <- answer
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-s.ctx.Done():
	}
	if !isTerminal(s.command.InOrStdin()) || answer == "" {
		s.command.PrintErrln()
	}
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("not confirmed, so nothing was changed; --force skips the question")
	}
	return nil
}

// parseAssignments converts NAME=VALUE arguments to a map.
func parseAssignments(assignments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue || name == "" {
			return nil, fmt.Errorf("%q does not have the form NAME=VALUE", assignment)
		}
		if _, isRepeated := values[name]; isRepeated {
			return nil, fmt.Errorf("%s is set twice", name)
		}
		values[name] = value
	}
	return values, nil
}
