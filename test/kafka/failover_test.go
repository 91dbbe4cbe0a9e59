// Package kafka_test runs franz-go against clusters of real processes.
package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/test/history"
	"pacelog/test/testcluster"
)

func TestClientsLoseAndDuplicateNothingAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var ledgers []*history.Ledger
	var finishers []func()
	for name, getOptions := range map[string]func(member string) []kgo.Opt{
		"cooperative": func(string) []kgo.Opt { return nil },
		"eager":       func(string) []kgo.Opt { return []kgo.Opt{kgo.Balancers(kgo.RangeBalancer())} },
		"static":      func(member string) []kgo.Opt { return []kgo.Opt{kgo.InstanceID(member)} },
		"same-rack":   func(member string) []kgo.Opt { return []kgo.Opt{kgo.Rack(member)} },
	} {
		ledger := history.NewLedger(cluster, name)
		ledgers = append(ledgers, ledger)
		finishers = append(finishers, history.StartFranzProducer(t, cluster, ledger))
		for _, member := range []string{"rack-1", "rack-2"} {
			options := append(getOptions(member), kgo.AutoCommitInterval(200*time.Millisecond), kgo.HeartbeatInterval(300*time.Millisecond),
				kgo.MetadataMinAge(100*time.Millisecond), kgo.FetchMaxWait(500*time.Millisecond))
			history.StartFranzConsumer(t, cluster, ledger, options...)
		}
	}
	history.RunFaults(t, cluster, ledgers...)
	for index, ledger := range ledgers {
		finishers[index]()
		ledger.RequireExactlyOnce(t, cluster)
		history.WaitForCommittedOffsets(cluster, ledger)
	}
}
