package cli

import (
	"cmp"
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
		"connection": renderFlagTable(connection, "--", nil),
		"commands":   renderCommands(NewRootCommand(), connection),
		"node":       renderFlagTable(NewServeCommand(server.Dependencies{}).Flags(), "", nil),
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
	for _, command := range getActionCommands(root) {
		fmt.Fprintf(&page, "## %s\n\n`%s`\n\n", command.CommandPath(), command.UseLine())
		description := cmp.Or(command.Long, command.Short+".")
		fmt.Fprintf(&page, "%s\n\n", strings.ReplaceAll(description, "\n  ", "\n    "))
		if command.Name() == "serve" {
			page.WriteString("[Configuration](configuration.md) lists the flags.\n\n")
		} else if table := renderFlagTable(command.Flags(), "--", connection); table != "" {
			page.WriteString(table + "\n")
		}
		fmt.Fprintf(&page, "```sh%s\n```\n\n", strings.ReplaceAll("\n"+command.Example, "\n  ", "\n"))
	}
	return page.String()
}

func renderFlagTable(flags *pflag.FlagSet, prefix string, omitted *pflag.FlagSet) string {
	var rows string
	flags.VisitAll(func(flag *pflag.Flag) {
		if omitted != nil && (omitted.Lookup(flag.Name) != nil || flag.Name == "json") {
			return
		}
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
		if setting.HasNoEffect {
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
