package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

const transferBufferBytes = 256 << 10

// transfer is what one machine received over plain TCP from several others at once. Beside the live load, its rate is
// the network's limit for a catch-up.
type transfer struct {
	StartTime float64 `json:"start_time"` // Unix seconds
	Seconds   float64 `json:"seconds"`
	ByteCount int64   `json:"bytes"`
}

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "transfer", Args: cobra.NoArgs,
		Short: "Receive bytes from other probes as fast as TCP allows, and print their number as a JSON line",
	}
	sources := command.Flags().StringSlice("sources", nil, "--transfer-listen `addresses` of other probes")
	duration := command.Flags().Duration("duration", 3*time.Second, "how long to receive")
	command.MarkFlagsOneRequired("sources")
	command.RunE = func(command *cobra.Command, _ []string) error {
		result, err := measureTransfer(command.Context(), *sources, *duration)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	return command
}

// serveTransfers sends zeros on each connection until the receiver closes it.
func serveTransfers(listener net.Listener) {
	zeros := make([]byte, transferBufferBytes)
	serveConnections(listener, func(conn net.Conn) {
		for err := error(nil); err == nil; {
			_, err = conn.Write(zeros)
		}
	})
}

func measureTransfer(ctx context.Context, sources []string, duration time.Duration) (transfer, error) {
	startTime := time.Now()
	var byteCount atomic.Int64
	var receivers sync.WaitGroup
	errs := make([]error, len(sources))
	for index, source := range sources {
		receivers.Go(func() { errs[index] = receiveUntil(ctx, source, startTime.Add(duration), &byteCount) })
	}
	receivers.Wait()
	return transfer{getUnixSeconds(startTime), time.Since(startTime).Seconds(), byteCount.Load()}, errors.Join(errs...)
}

func receiveUntil(ctx context.Context, source string, deadline time.Time, byteCount *atomic.Int64) error {
	conn, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", source)
	if err != nil {
		return err
	}
	defer conn.Close()
	buffer := make([]byte, transferBufferBytes)
	for err = conn.SetDeadline(deadline); err == nil; {
		var count int
		count, err = conn.Read(buffer)
		byteCount.Add(int64(count))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return fmt.Errorf("receive from %s: %w", source, err)
}

// formatTransfers returns one line with each machine's rate, in the order of machines, or "" if none has measured one.
func formatTransfers(machines []machineRecord, loadStart time.Time) string {
	var rates []string
	var startTimes []float64
	for _, machine := range machines {
		for _, measured := range machine.transfers {
			rates = append(rates, fmt.Sprintf("%s %.0f", machine.name, float64(measured.ByteCount)/measured.Seconds/1e6))
			startTimes = append(startTimes, measured.StartTime)
		}
	}
	if len(rates) == 0 {
		return ""
	}
	return fmt.Sprintf("plain TCP transfer at %.0f s, MB/s: %s\n", slices.Min(startTimes)-getUnixSeconds(loadStart), strings.Join(rates, ", "))
}
