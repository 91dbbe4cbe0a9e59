package benchmark

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"pacelog/test/testcluster"
)

// openConnection returns nil unless the node completes a handshake and answers a request.
func openConnection(address string, config *tls.Config) net.Conn {
	const timeout = 2 * time.Second
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: timeout}, "tcp", address, config)
	if err != nil {
		return nil
	}
	_ = conn.SetDeadline(time.Now().Add(timeout)) // the next call fails too
	if _, err = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 1)); err == nil {
		_, err = conn.Read(make([]byte, 4096))
	}
	if err != nil {
		conn.Close()
		return nil
	}
	return conn
}

// BenchmarkIdleConnections offers one node more TLS connections than it may take, and then leaves them idle.
func BenchmarkIdleConnections(b *testing.B) {
	const connectionCount, idleTime = 19_000, 5 * time.Second
	for _, limit := range []string{"256MiB", "1536MiB"} {
		b.Run(fmt.Sprint("memory=", limit), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{NodeCount: 1, RackCount: 1, UseTLS: true, Arguments: []string{"--memory-limit", limit}})
			process, err := procfs.NewProc(cluster.GetNode(1).GetProcessID())
			require.NoError(b, err)
			readStat := func() procfs.ProcStat {
				stat, err := process.Stat()
				require.NoError(b, err)
				return stat
			}
			before, connections := readStat(), make([]net.Conn, connectionCount)
			var dialers errgroup.Group
			dialers.SetLimit(16)
			for index := range connections {
				dialers.Go(func() error {
					connections[index] = openConnection(cluster.GetNode(1).KafkaAddress, cluster.TLSConfig)
					return nil
				})
			}
			require.NoError(b, dialers.Wait())
			connected := readStat()
			time.Sleep(idleTime)
			idle, acceptedCount := readStat(), 0
			for _, conn := range connections {
				if conn != nil {
					acceptedCount++
					conn.Close()
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(acceptedCount), "accepted")
			b.ReportMetric(connected.CPUTime()-before.CPUTime(), "connect-cpu-s")
			b.ReportMetric(100*(idle.CPUTime()-connected.CPUTime())/idleTime.Seconds(), "idle-cpu-%")
			b.ReportMetric(float64(idle.ResidentMemory()>>20), "rss-MiB")
		})
	}
}
