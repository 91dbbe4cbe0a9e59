package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/spf13/cobra"
)

const (
	windowLength = 5 * time.Second
	// echoesPerSecond is shared by all targets of one machine.
	echoesPerSecond = 100
)

// sample is what one machine measured in the window that ends at EndTime.
type sample struct {
	EndTime          int64           `json:"end_time"` // Unix seconds
	IsServer         bool            `json:"is_server"`
	EchoMicroseconds []int64         `json:"echo_us"`
	Metrics          metricValues    `json:"metrics,omitempty"` // absent while the server does not answer
	Usage            usageSample     `json:"usage"`
	Machine          machineCounters `json:"machine"`
}

// probe measures round trips that involve no pacelog code.
type probe struct {
	mutex            sync.Mutex
	echoMicroseconds []int64
}

func newProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "probe", Args: cobra.NoArgs,
		Short: "Answer and send TCP echoes, and print one JSON line per 5 s window",
	}
	listenAddress := command.Flags().String("listen", "", "`address` at which to answer echoes")
	transferAddress := command.Flags().String("transfer-listen", "", "`address` at which to serve the transfer command")
	targets := command.Flags().StringSlice("targets", nil, "`addresses` of other probes")
	metricsURL := command.Flags().String("metrics", "", "`URL` of this machine's server metrics")
	pidPath := command.Flags().String("pid-file", "", "`file` with the process ID of this machine's server")
	peerAddress := command.Flags().String("peer-address", "", "`address` at which that server accepts its peers")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, p := command.Context(), &probe{}
		if err := errors.Join(startServer(ctx, *listenAddress, serveEchoes), startServer(ctx, *transferAddress, serveTransfers)); err != nil {
			return err
		}
		for _, target := range *targets {
			go func() {
				for ; ; time.Sleep(time.Second) {
					p.sendEchoes(ctx, target, time.Second*time.Duration(len(*targets))/echoesPerSecond)
				}
			}()
		}
		usage := &serverUsage{pidPath: *pidPath, peerAddress: *peerAddress}
		for encoder := json.NewEncoder(command.OutOrStdout()); ; {
			endTime := time.Now().Truncate(windowLength).Add(windowLength)
			time.Sleep(time.Until(endTime))
			counters, err := readMachineCounters(*pidPath)
			if err != nil {
				return err
			}
			current := sample{endTime.Unix(), *listenAddress != "", p.takeEchoes(), fetchMetrics(ctx, *metricsURL), usageSample{}, counters}
			if *pidPath != "" {
				current.Usage = usage.takeSample(ctx)
			}
			if err := encoder.Encode(current); err != nil {
				return err
			}
		}
	}
	return command
}

// startServer does nothing if address is empty.
func startServer(ctx context.Context, address string, serve func(net.Listener)) error {
	if address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err == nil {
		go serve(listener)
	}
	return err
}

func serveEchoes(listener net.Listener) {
	serveConnections(listener, func(conn net.Conn) {
		_, _ = io.Copy(conn, conn) // the sender dials again
	})
}

// serveConnections returns when listener is closed.
func serveConnections(listener net.Listener, serve func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			serve(conn)
		}()
	}
}

// sendEchoes returns when the connection fails. Like the load it is open-loop and counts from the scheduled time, so a
// pause of either machine weighs as much as it does for appends.
func (p *probe) sendEchoes(ctx context.Context, target string, interval time.Duration) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer conn.Close()
	startTime := time.Now()
	go func() {
		var scheduled time.Duration
		for binary.Read(conn, binary.LittleEndian, &scheduled) == nil {
			p.mutex.Lock()
			p.echoMicroseconds = append(p.echoMicroseconds, (time.Since(startTime) - scheduled).Microseconds())
			p.mutex.Unlock()
		}
	}()
	for scheduled := interval; err == nil; scheduled += interval {
		time.Sleep(scheduled - time.Since(startTime))
		err = binary.Write(conn, binary.LittleEndian, scheduled)
	}
}

func (p *probe) takeEchoes() (microseconds []int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	microseconds, p.echoMicroseconds = p.echoMicroseconds, nil
	return microseconds
}
