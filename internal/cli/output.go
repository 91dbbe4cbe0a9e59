package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

const maxListedItemCount = 20

// output prints a command's result as text or as JSON.
type output struct {
	command *cobra.Command
	isJSON  bool
}

func addOutputFlags(command *cobra.Command) *output {
	o := &output{command: command}
	command.Flags().BoolVar(&o.isJSON, "json", false, "print JSON")
	return o
}

// print writes value as one line of JSON, or what render writes, with its tab-separated columns aligned.
func (o *output) print(value any, render func(io.Writer)) error {
	if o.isJSON {
		encoder := json.NewEncoder(o.command.OutOrStdout())
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	render(table)
	if err := table.Flush(); err != nil {
		return err
	}
	var trimmed strings.Builder
	for line := range strings.Lines(text.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	_, err := io.WriteString(o.command.OutOrStdout(), removeControls(trimmed.String()))
	return err
}

// printMessage is print for a result that is one sentence.
func (o *output) printMessage(value any, format string, arguments ...any) error {
	return o.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// newProgressBar returns a bar on standard error, which is invisible unless that is a terminal.
func (o *output) newProgressBar(description string, total int, options ...progressbar.Option) *progressbar.ProgressBar {
	stream := o.command.ErrOrStderr()
	return progressbar.NewOptions(total, append(options,
		progressbar.OptionSetWriter(stream), progressbar.OptionSetVisibility(isTerminal(stream)),
		progressbar.OptionSetDescription(description), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())...)
}

// removeControls keeps names that clients chose, such as consumer group IDs, from driving the terminal.
func removeControls(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// writeRow writes one row of a table.
func writeRow(w io.Writer, cells ...any) {
	for index, cell := range cells {
		if index > 0 {
			fmt.Fprint(w, "\t")
		}
		fmt.Fprint(w, cell)
	}
	fmt.Fprintln(w)
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(max(size, 0))) }

func formatRate(bytesPerSecond float64) string { return formatBytes(int64(bytesPerSecond)) + "/s" }

// formatCount renders "1 group" or "2,000 groups".
func formatCount[T int | int64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(count)) + " " + noun
}

func formatSeconds(seconds float64) string {
	if seconds >= 48*60*60 {
		return fmt.Sprintf("%.0fd", seconds/(24*60*60))
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// formatList joins the first items with commas.
func formatList[T any](items []T) string {
	if len(items) == 0 {
		return "-"
	}
	var texts []string
	for _, item := range items[:min(len(items), maxListedItemCount)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > maxListedItemCount {
		texts = append(texts, "...")
	}
	return strings.Join(texts, ",")
}

// formatNodes renders "node 1" or "nodes 1,4".
func formatNodes(nodes []ids.Node) string {
	if len(nodes) == 1 {
		return fmt.Sprint("node ", nodes[0])
	}
	return "nodes " + formatList(nodes)
}

func formatNodeID(id ids.Node) string {
	if id == ids.NoNode {
		return "-"
	}
	return fmt.Sprint(id)
}

// formatBacklog renders the progress of a transfer; an estimate of 0 is unknown.
func formatBacklog(remainingBytes int64, bytesPerSecond, estimatedSeconds float64) string {
	text := fmt.Sprintf("%s left at %s", formatBytes(remainingBytes), formatRate(bytesPerSecond))
	if estimatedSeconds >= 1 {
		text += ", about " + formatSeconds(estimatedSeconds)
	}
	return text
}

func formatCatchUp(catchUp api.CatchUp) string {
	if catchUp.ReplicaCount == 0 {
		return "-"
	}
	return formatCount(catchUp.ReplicaCount, "replica") + ", " + formatBacklog(catchUp.RemainingBytes, catchUp.BytesPerSecond, catchUp.EstimatedSeconds)
}
