package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/retry"
)

const (
	pollInterval            = 100 * time.Millisecond
	progressIntervalSeconds = 0.45
	// Servers that start within restartSpreadSeconds of the first are reported as one restart.
	restartSpreadSeconds = 5
)

// catchUp is the state of one restart of a server. Times are Unix seconds.
type catchUp struct {
	StartTime float64         `json:"start_time"`
	EndTime   float64         `json:"end_time,omitempty"` // 0 until all its replicas are in step
	Metrics   metricValues    `json:"metrics,omitempty"`
	Machine   machineCounters `json:"machine"`
}

func getUnixSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	return retry.Policy{Interval: pollInterval, Timeout: timeout, IsRetriable: func(error) bool { return true }}.Run(ctx, check)
}

func newCatchUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "catch-up", Args: cobra.NoArgs,
		Short: "Print JSON lines with a restarted server's progress, until its replicas are in step",
	}
	readyURL := command.Flags().String("ready-url", "", "`URL` of pacelog's /readyz")
	broker := command.Flags().String("kafka-broker", "", "`address` of an Apache Kafka broker, instead")
	brokerID := command.Flags().Int32("kafka-id", 0, "that broker's `ID`")
	metricsURL := command.Flags().String("metrics", "", "`URL` of pacelog's /metrics")
	pidPath := command.Flags().String("pid-file", "", "`file` with the server's process ID")
	command.MarkFlagsOneRequired("ready-url", "kafka-broker")
	command.MarkFlagsRequiredTogether("kafka-broker", "kafka-id")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, encoder := command.Context(), json.NewEncoder(command.OutOrStdout())
		check := func() error { return checkReady(ctx, *readyURL) }
		if *broker != "" {
			client, err := kgo.NewClient(kgo.SeedBrokers(*broker))
			if err != nil {
				return err
			}
			defer client.Close()
			check = func() error { return checkInSync(ctx, client, *brokerID) }
		}
		event := catchUp{StartTime: getUnixSeconds(time.Now())}
		for {
			if check() == nil {
				event.EndTime = getUnixSeconds(time.Now())
			}
			if event.EndTime > 0 || getUnixSeconds(time.Now()) > event.Machine.Time+progressIntervalSeconds {
				var err error
				event.Metrics = fetchMetrics(ctx, *metricsURL)
				event.Machine, err = readMachineCounters(*pidPath)
				if err = cmp.Or(err, encoder.Encode(event)); err != nil || event.EndTime > 0 {
					return err
				}
			}
			time.Sleep(pollInterval)
		}
	}
	return command
}

func checkReady(ctx context.Context, url string) error {
	response, err := sendGetRequest(ctx, url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", url, response.Status)
	}
	return nil
}

type catchUps []catchUp

// addEvents takes the output of one machine's catch-up commands.
func (all *catchUps) addEvents(events []catchUp) {
	endTimes := map[float64]float64{}
	for _, event := range events {
		endTimes[event.StartTime] = event.EndTime
	}
	for startTime, endTime := range endTimes {
		*all = append(*all, catchUp{StartTime: startTime, EndTime: endTime})
	}
	slices.SortFunc(*all, func(a, b catchUp) int { return cmp.Compare(a.StartTime, b.StartTime) })
}

func (all *catchUps) formatLines(loadStart time.Time) string {
	var text strings.Builder
	for remaining := *all; len(remaining) > 0; {
		startTime, endTime, count, isComplete := remaining[0].StartTime, 0.0, 0, true
		for ; count < len(remaining) && remaining[count].StartTime < startTime+restartSpreadSeconds; count++ {
			endTime, isComplete = max(endTime, remaining[count].EndTime), isComplete && remaining[count].EndTime > 0
		}
		outcome := "never in step"
		if isComplete {
			outcome = fmt.Sprintf("in step after %.1f s", endTime-startTime)
		}
		fmt.Fprintf(&text, "restart at %.0f s, server count %d: %s\n", startTime-getUnixSeconds(loadStart), count, outcome)
		remaining = remaining[count:]
	}
	return text.String()
}
