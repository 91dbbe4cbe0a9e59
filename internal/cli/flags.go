package cli

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pacelog/internal/ids"
)

// byteSize is a flag value such as 512MiB.
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return strings.ReplaceAll(formatBytes(int64(*s)), " ", "") }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, which would read 1,5GiB as 15GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 512MiB or 1.5GiB")
	}
	*s = byteSize(size)
	return nil
}

// choice is a flag value from a fixed list.
type choice struct {
	value   string
	options []string
}

// newChoice returns a choice whose default is its first option.
func newChoice(options ...string) *choice { return &choice{value: options[0], options: options} }

func (c *choice) Type() string   { return strings.Join(c.options, "|") }
func (c *choice) String() string { return c.value }

func (c *choice) Set(text string) error {
	text = strings.ToLower(text)
	if !slices.Contains(c.options, text) {
		return fmt.Errorf("expected one of %s", strings.Join(c.options, ", "))
	}
	c.value = text
	return nil
}

// nodeID is a flag value. Unlike an integer flag, it does not read 010 as octal.
type nodeID ids.Node

func (n *nodeID) Type() string   { return "number" }
func (n *nodeID) String() string { return strconv.Itoa(int(*n)) }

func (n *nodeID) Set(text string) error {
	id, err := parseNodeID(text)
	*n = nodeID(id)
	return err
}

// countedValue is the value of a single-valued flag, of which pflag silently keeps the last occurrence.
type countedValue struct {
	pflag.Value
	occurrenceCount int
}

func (v *countedValue) Set(text string) error {
	v.occurrenceCount++
	return v.Value.Set(text)
}

// countFlagOccurrences prepares the flags of command and its descendants for checkRepeatedFlags. Set cannot refuse the
// second occurrence itself, because shell completion parses the arguments twice.
func countFlagOccurrences(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			flag.Value = &countedValue{Value: flag.Value}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // the help omits a default of 0s only for pflag's own type
			}
		}
	})
	for _, child := range command.Commands() {
		countFlagOccurrences(child)
	}
}

func checkRepeatedFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, isCounted := flag.Value.(*countedValue); isCounted && value.occurrenceCount > 1 {
			err = fmt.Errorf("--%s is given %d times, but takes one value; see '%s --help'", flag.Name, value.occurrenceCount, command.CommandPath())
		}
	})
	return err
}

// requireArguments accepts exactly the named positional arguments. A name in brackets is optional, and
// one with "..." may repeat.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		isVariadic := len(names) > 0 && strings.Contains(names[len(names)-1], "...")
		switch {
		case len(arguments) < len(names) && !strings.HasPrefix(names[len(arguments)], "["):
			return fmt.Errorf("missing %s; usage: %s", names[len(arguments)], command.UseLine())
		case len(arguments) > len(names) && !isVariadic:
			return fmt.Errorf("unexpected argument %q; usage: %s", arguments[len(names)], command.UseLine())
		}
		return nil
	}
}

func parseNodeID(text string) (ids.Node, error) {
	id, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return ids.NoNode, fmt.Errorf("node ID %q is not a number from 0 to %d", text, ids.MaxNode)
	}
	return ids.Node(id), nil
}

// splitList separates items at commas and spaces, and drops empty ones.
func splitList(items []string) []string {
	return strings.Fields(strings.ReplaceAll(strings.Join(items, " "), ",", " "))
}

type clusterID ids.Cluster

func (c *clusterID) Type() string { return "ID" }

func (c *clusterID) String() string {
	if *c == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(*c))
}

func (c *clusterID) Set(text string) error {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 || len(text) != 16 {
		return errors.New("expected the 16 hexadecimal digits that 'pacelog cluster init' prints")
	}
	*c = clusterID(id)
	return nil
}
