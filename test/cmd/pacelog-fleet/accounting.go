package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// machineRecord is what one machine has recorded, in the order of time.
type machineRecord struct {
	name    string
	samples []sample
	// progress covers the machine's last restart.
	progress  []catchUp
	transfers []transfer
}

func newAccountingCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "account DIRECTORY...", Args: cobra.MinimumNArgs(1),
		Short: "Print what each machine of a run spent its time on, and the phases of its last catch-up",
	}
	from := command.Flags().Int64("from", 0, "first `second` of the load to cover")
	to := command.Flags().Int64("to", 30, "last `second` of the load to cover")
	command.RunE = func(command *cobra.Command, directories []string) error {
		r, err := readRun(directories)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 1, ' ', tabwriter.AlignRight)
		writeMachines(table, r.machines, r.result.StartTime.Unix()+*from, r.result.StartTime.Unix()+*to)
		writePhases(table, slices.DeleteFunc(r.machines, func(m machineRecord) bool {
			return len(m.progress) == 0 || m.progress[len(m.progress)-1].Metrics == nil // not restarted, or Kafka
		}))
		return table.Flush()
	}
	return command
}

// getMachineName expects the layout of schedule.sh: a directory per machine, with one per run in it.
func getMachineName(runDirectory string) string { return filepath.Base(filepath.Dir(runDirectory)) }

// writeMachines prints a line per machine, for the windows between two Unix times.
func writeMachines(table io.Writer, machines []machineRecord, startTime, endTime int64) {
	fmt.Fprintln(table, "machine\t"+utilizationHeader+"loop%\tappends/s\tcommit_p50\tcommit_p99\techo_p50\techo_p99\t")
	for _, machine := range machines {
		samples := slices.DeleteFunc(slices.Clone(machine.samples), func(s sample) bool { return s.EndTime < startTime || s.EndTime > endTime })
		if len(samples) < 2 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		var echoes []int64
		for _, current := range samples[1:] {
			echoes = append(echoes, current.EchoMicroseconds...)
		}
		metrics, seconds := last.Metrics.subtractCounters(first.Metrics), float64(last.EndTime-first.EndTime)
		fmt.Fprintf(table, "%s\t%s%.0f\t%.0f\t%s\t%s\t%v\t%v\t\n", machine.name, formatUtilization(first.Machine, last.Machine),
			100*metrics["pacelog_loop_busy_seconds_total"]/seconds, metrics["pacelog_appends_total"]/seconds,
			metrics.formatCommitQuantile(0.5), metrics.formatCommitQuantile(0.99), getQuantile(echoes, 0.5), getQuantile(echoes, 0.99))
	}
}

// getPhaseEnds returns, for each replica that the machine has at the end, the seconds from the restart until gauge included it for good.
func (m machineRecord) getPhaseEnds(gauge string) []float64 {
	last := m.progress[len(m.progress)-1]
	ends := slices.Repeat([]float64{math.Inf(1)}, int(last.Metrics["pacelog_replicas"]))
	count := len(ends)
	for _, event := range slices.Backward(m.progress) {
		count = min(count, int(event.Metrics[gauge]))
		for index := range count {
			ends[index] = event.Machine.Time - event.StartTime
		}
	}
	return ends
}

func getSortedQuantile(sorted []float64, fraction float64) float64 {
	if len(sorted) == 0 {
		return math.Inf(1)
	}
	return sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
}

// writePhases prints when the restarted machines and their replicas ended each phase, and what each machine did until 90% of its replicas were in step.
func writePhases(table io.Writer, machines []machineRecord) {
	if len(machines) == 0 {
		return
	}
	fmt.Fprintln(table, "\nphase\tmachines_50%\t90%\tlast\treplicas_50%\t90%\tlast\t")
	for _, gauge := range []string{"pacelog_replicas", "pacelog_replicas_in_quorum", "pacelog_replicas_in_step"} {
		var machineEnds, replicaEnds []float64
		for _, machine := range machines {
			ends := machine.getPhaseEnds(gauge)
			machineEnds, replicaEnds = append(machineEnds, getSortedQuantile(ends, 1)), append(replicaEnds, ends...)
		}
		fmt.Fprintf(table, "%s\t", gauge)
		for _, ends := range [][]float64{machineEnds, replicaEnds} {
			slices.Sort(ends)
			fmt.Fprintf(table, "%.1f\t%.1f\t%.1f\t", getSortedQuantile(ends, 0.5), getSortedQuantile(ends, 0.9), getSortedQuantile(ends, 1))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "\nmachine\t"+utilizationHeader+"90%\tlast\tfetched_MB\t")
	for _, machine := range machines {
		ends, first, last := machine.getPhaseEnds("pacelog_replicas_in_step"), machine.progress[0], machine.progress[len(machine.progress)-1]
		index, _ := slices.BinarySearchFunc(machine.progress, getSortedQuantile(ends, 0.9), func(event catchUp, seconds float64) int {
			return cmp.Compare(event.Machine.Time-event.StartTime, seconds)
		})
		fmt.Fprintf(table, "%s\t%s%.1f\t%.1f\t%.0f\t\n", machine.name,
			formatUtilization(first.Machine, machine.progress[min(index, len(machine.progress)-1)].Machine),
			getSortedQuantile(ends, 0.9), getSortedQuantile(ends, 1), last.Metrics.sumMetric("pacelog_catchup_received_bytes_total")/1e6)
	}
}
