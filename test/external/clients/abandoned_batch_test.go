//go:build external

package clients_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// The server answers a sequence gap with a retriable error. A producer that gave up on a batch would retry
// the next one forever unless it raises its epoch or reuses the sequences.
func TestProducersContinueAfterAbandoningABatch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var ledgers []*history.Ledger
	addLedger := func(name string) *history.Ledger {
		ledger := history.NewLedger(cluster, name)
		ledger.AllowsFailedSends = true
		ledger.ResendsInNewEpoch = name == "librdkafka" // It raises its epoch whenever it gives up on a message.
		history.StartFranzConsumer(t, cluster, ledger, tunedFranzOptions...)
		ledgers = append(ledgers, ledger)
		return ledger
	}
	finishers := []func(){
		startJavaProducer(t, cluster, addLedger("java"), "delivery.timeout.ms=4000", "request.timeout.ms=2000"),
		startPythonProducer(t, cluster, addLedger("librdkafka"), "message.timeout.ms=4000"),
		history.StartFranzProducer(t, cluster, addLedger("franz"), append(tunedFranzOptions, kgo.RecordDeliveryTimeout(4*time.Second))...),
		startSaramaProducer(t, cluster, addLedger("sarama")),
	}
	// applyFault lasts until each of failing has given up on another send.
	applyFault := func(start, end func(), failing ...*history.Ledger) {
		history.WaitForProgress(cluster, ledgers...)
		var counts []int
		for _, ledger := range failing {
			counts = append(counts, ledger.CountFailedSends())
		}
		start()
		for index, ledger := range failing {
			cluster.WaitUntil(ledger.Name+" gives up", func(context.Context) error {
				if ledger.CountFailedSends() == counts[index] {
					return fmt.Errorf("it has %d failed sends, as before", counts[index])
				}
				return nil
			})
		}
		end()
	}
	limitBatchBytes := func(limit string) func() {
		return func() {
			for _, ledger := range ledgers {
				_, err := cluster.GetClient().AlterTopic(t.Context(), api.AlterTopicRequest{Name: ledger.Name, SetConfig: map[string]string{"max.message.bytes": limit}})
				require.NoError(t, err)
			}
		}
	}

	applyFault(limitBatchBytes("61"), limitBatchBytes("1000000"), ledgers...)
	// franz-go and sarama do not time out a batch whose outcome is unknown.
	applyFault(func() { cluster.Pause(1, 2) }, func() { cluster.Resume(1, 2) }, ledgers[:2]...)
	history.WaitForProgress(cluster, ledgers...)
	for index, ledger := range ledgers {
		finishers[index]()
		ledger.RequireExactlyOnce(t, cluster)
	}
}
