package cli

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/server"
)

var isUpdating = flag.Bool("update", false, "rewrite the generated parts of docs/")

var generatedPattern = regexp.MustCompile(`(?s)<!-- generated: (\w+) -->\n.*?<!-- end -->`)

func TestReferencePagesAreCurrent(t *testing.T) {
	connection := addKafkaFlags(&cobra.Command{}).flags
	*connection.Lookup("server") = *newConnectionFlags().flags.Lookup("server")
	sections := map[string]string{
		"connection": renderFlagTable(connection, "--"),
		"commands":   renderCommands(NewRootCommand(), connection),
		"node":       renderFlagTable(NewServeCommand(server.Dependencies{}).Flags(), ""),
		"cluster":    renderSettingTable(new(controller.Catalog).DescribeSettings()),
		"topic":      renderSettingTable(new(controller.Topic).DescribeConfig()),
	}
	for _, path := range []string{"../../docs/reference/cli.md", "../../docs/reference/configuration.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		expected := generatedPattern.ReplaceAllStringFunc(string(content), func(section string) string {
			name := generatedPattern.FindStringSubmatch(section)[1]
			require.Contains(t, sections, name)
			return fmt.Sprintf("<!-- generated: %s -->\n%s<!-- end -->", name, sections[name])
		})
		if *isUpdating {
			require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		} else {
			require.Equal(t, expected, string(content), "run: go test ./internal/cli -run Reference -update")
		}
	}
}

// getActionCommands leaves out the commands that only hold others.
func getActionCommands(command *cobra.Command) []*cobra.Command {
	var commands []*cobra.Command
	if !command.HasSubCommands() || command.HasFlags() {
		commands = append(commands, command)
	}
	for _, child := range command.Commands() {
		commands = append(commands, getActionCommands(child)...)
	}
	return commands
}

func renderCommands(root *cobra.Command, connection *pflag.FlagSet) string {
	var page strings.Builder
	page.WriteString("| Command | Purpose | Flags |\n|---|---|---|\n")
	for _, command := range getActionCommands(root) {
		var flagNames []string
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if connection.Lookup(flag.Name) == nil && flag.Name != "json" {
				flagNames = append(flagNames, "`--"+flag.Name+"`")
			}
		})
		if command.Name() == "serve" {
			flagNames = []string{"[Node settings](configuration.md#node-settings)"}
		}
		usage := strings.TrimSuffix(strings.TrimPrefix(command.UseLine(), "pacelog "), " [flags]")
		fmt.Fprintf(&page, "| `%s` | %s | %s |\n", strings.ReplaceAll(usage, "|", `\|`), command.Short, strings.Join(flagNames, ", "))
	}
	return page.String()
}

func renderFlagTable(flags *pflag.FlagSet, prefix string) string {
	var rows string
	flags.VisitAll(func(flag *pflag.Flag) {
		valueName, usage := pflag.UnquoteUsage(flag)
		defaultValue := strings.Trim(flag.DefValue, "[]")
		if defaultValue == "0" || defaultValue == "0s" || defaultValue == "false" {
			defaultValue = ""
		}
		name := strings.TrimSpace(prefix + flag.Name + " " + valueName)
		rows += fmt.Sprintf("| `%s` | %s | %s |\n", strings.ReplaceAll(name, "|", `\|`), defaultValue, strings.ReplaceAll(usage, "|", `\|`))
	})
	if rows == "" {
		return ""
	}
	return "| Name | Default | Meaning |\n|---|---|---|\n" + rows
}

func renderSettingTable(settings []controller.ConfigValue) string {
	table := "| Name | Default | Meaning |\n|---|---|---|\n"
	var ineffective []string
	for _, setting := range settings {
		if strings.HasPrefix(setting.Doc, "Has no effect") {
			ineffective = append(ineffective, "`"+setting.Name+"`")
			continue
		}
		table += fmt.Sprintf("| `%s` | %s | %s |\n", setting.Name, setting.Default, setting.Doc)
	}
	if len(ineffective) > 0 {
		table += "\nThese settings of Kafka are stored and have no effect: " + strings.Join(ineffective, ", ") + ".\n"
	}
	return table
}

func TestEveryCommandHasAnExampleWithKnownFlags(t *testing.T) {
	for _, command := range getActionCommands(NewRootCommand()) {
		require.Contains(t, command.Example, command.CommandPath())
		for line := range strings.Lines(command.Example) {
			_, arguments, _ := strings.Cut(line, command.CommandPath())
			for _, match := range regexp.MustCompile(` --([\w-]+)`).FindAllStringSubmatch(arguments, -1) {
				require.NotNil(t, command.Flags().Lookup(match[1]), "example %q", line)
			}
		}
	}
}
