package lab

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
)

// NewCommand returns the command line of pacelog-lab.
func NewCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "pacelog-lab",
		Short:         "Run scenarios on a local pacelog cluster with limited disks and links",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRunCommand(), newRecordCommand(), newGenerateCommand(), newSurveyCommand(), newPlotCommand(), &cobra.Command{
		Use:   "check SCENARIO...",
		Short: "Validate scenario files without running them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (errs error) {
			for _, path := range paths {
				_, err := LoadScenario(path, nil)
				errs = errors.Join(errs, err)
			}
			return errs
		},
	}, &cobra.Command{
		Use:                nodeCommandName,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE:               func(command *cobra.Command, arguments []string) error { return runNode(command.Context(), arguments) },
	})
	return root
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario file, verify every record, and report",
		Example: `  pacelog-lab run bench/scenarios/rack-restart.yaml --payload random
  pacelog-lab run bench/scenarios/rack-restart.yaml --profile slow --load-scale 0.2 --set groups=100
  sudo pacelog-lab run bench/scenarios/rack-restart.yaml --kernel --binary bin/pacelog`,
		Args: cobra.ExactArgs(1),
	}
	var options Options
	flags := command.Flags()
	flags.SortFlags = false
	shorthands := map[string]*string{
		"payload":    flags.String("payload", "", "telemetry, random or file:PATH, for every workload"),
		"profile":    flags.String("profile", "", "hardware of each node: lab, slow or none"),
		"duration":   flags.String("duration", "", "least length of the load, and the end of a repeat without a count"),
		"load_scale": flags.String("load-scale", "", "factor for every rate"),
	}
	repeatsFile := flags.Bool("repeat-file", false, "let a group receive the payload file more than once")
	experiments := flags.StringArray("experiment", nil, "`PATH=VALUE` of an alternative design, such as catch_up.disable_pacing=true")
	overrides := flags.StringArray("set", nil, "`PATH=VALUE` of any key of the scenario, such as workloads.0.rate=1000")
	usesKernel := flags.Bool("kernel", false, "run the shipped binary under limits that the kernel enforces (needs root)")
	binary := flags.String("binary", "pacelog", "the shipped binary, for --kernel")
	flags.StringVar(&options.OutputDirectory, "output", "", "`directory` for reports and logs (default lab-results/SCENARIO-TIME)")
	flags.StringVar(&options.DataDirectory, "data-dir", os.TempDir(), "`directory` under which the nodes store their data")
	flags.BoolVar(&options.KeepData, "keep-data", false, "do not delete the nodes' data at the end")
	flags.BoolVar(&options.CaptureProfiles, "cpu-profile", false, "store consecutive 5 s CPU profiles of every node")
	flags.StringVar(&options.JavaClassPath, "java-classpath", "", "class `path` with Apache Kafka's client, for library: java")
	flags.IntVar(&options.NodeCoreCount, "node-cores", 0, "pin each node to this many processors, and the lab to the others")
	isQuiet := flags.Bool("quiet", false, "print the summary only")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		for key, value := range shorthands {
			if *value != "" {
				*overrides = append(*overrides, key+"="+*value)
			}
		}
		if *repeatsFile {
			*overrides = append(*overrides, "repeat_file=true")
		}
		for _, experiment := range *experiments {
			*overrides = append(*overrides, "experiments."+experiment)
		}
		scenario, err := LoadScenario(arguments[0], *overrides)
		if err != nil {
			return err
		}
		if *usesKernel {
			options.KernelBinary, err = exec.LookPath(*binary)
		} else {
			options.Executable, err = os.Executable()
		}
		if err != nil {
			return err
		}
		if options.OutputDirectory == "" {
			options.OutputDirectory = filepath.Join("lab-results", scenario.Name+time.Now().Format("-20060102-150405"))
		}
		if options.Progress = command.ErrOrStderr(); *isQuiet {
			options.Progress = io.Discard
		}
		report, err := Run(command.Context(), scenario, options)
		if report == nil {
			return err
		}
		if !*isQuiet {
			fmt.Fprint(command.OutOrStdout(), report.FormatTimeline(), "\nreports and logs: ", options.OutputDirectory, "\n")
		}
		fmt.Fprint(command.OutOrStdout(), report.FormatSummary())
		if err == nil && len(report.Failures) > 0 {
			err = fmt.Errorf("scenario %s failed; see %s", scenario.Name, options.OutputDirectory)
		}
		return err
	}
	return command
}
