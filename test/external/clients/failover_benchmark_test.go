//go:build external

package clients_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/ids"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// The settings that docs/clients.md recommends for a short failover.
var (
	tunedJavaSettings    = []string{"request.timeout.ms=2000", "retry.backoff.ms=20", "retry.backoff.max.ms=100"}
	tunedRdkafkaSettings = []string{"socket.timeout.ms=2000", "request.timeout.ms=1500", "retry.backoff.ms=20", "retry.backoff.max.ms=100"}
	tunedFranzOptions    = []kgo.Opt{
		kgo.ProduceRequestTimeout(time.Second), kgo.RequestTimeoutOverhead(time.Second), kgo.MetadataMinAge(100 * time.Millisecond),
		kgo.RetryBackoffFn(func(attempt int) time.Duration {
			return min(time.Duration(attempt)*20*time.Millisecond, 100*time.Millisecond)
		}),
	}
)

// BenchmarkFailover reports, per producer, the longest time between two acknowledgements of a partition
// whose leader fails. SIGSTOP stands for a power loss: the sockets stay open and silent.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []struct {
		name  string
		apply func(*testcluster.Cluster, ...ids.Node)
	}{
		{"none", func(*testcluster.Cluster, ...ids.Node) {}},
		{"SIGTERM", (*testcluster.Cluster).Terminate},
		{"SIGKILL", (*testcluster.Cluster).Kill},
		{"SIGSTOP", (*testcluster.Cluster).Pause},
	} {
		b.Run(fault.name, func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{})
			var ledgers []*history.Ledger
			addLedger := func(name string) *history.Ledger {
				ledger := history.NewLedger(cluster, name)
				history.StartFranzConsumer(b, cluster, ledger, append(tunedFranzOptions, kgo.FetchMaxWait(500*time.Millisecond))...)
				ledgers = append(ledgers, ledger)
				return ledger
			}
			finishers := []func(){
				startJavaProducer(b, cluster, addLedger("java")),
				startJavaProducer(b, cluster, addLedger("java-tuned"), tunedJavaSettings...),
				startPythonProducer(b, cluster, addLedger("librdkafka")),
				startPythonProducer(b, cluster, addLedger("librdkafka-tuned"), tunedRdkafkaSettings...),
				history.StartFranzProducer(b, cluster, addLedger("franz")),
				history.StartFranzProducer(b, cluster, addLedger("franz-tuned"), tunedFranzOptions...),
				startSaramaProducer(b, cluster, addLedger("sarama")),
			}
			history.WaitForProgress(cluster, ledgers...)
			leader := history.MoveLeadersTogether(cluster, ledgers...)
			time.Sleep(16 * time.Second) // lets the refreshes that the transfers caused, 5 s apart in franz-go, end
			for _, ledger := range ledgers {
				ledger.TakeLongestPause()
			}
			fault.apply(cluster, leader)
			history.WaitForProgress(cluster, ledgers...)
			for index, ledger := range ledgers {
				b.ReportMetric(float64(ledger.TakeLongestPause().Milliseconds()), ledger.Name+"-ms")
				finishers[index]()
				ledger.RequireExactlyOnce(b, cluster)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
