package main

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/retry"
)

const (
	bystanderTopic    = "bystander"
	bystanderInterval = 5 * time.Millisecond
	bystanderTimeout  = 10 * time.Second
	infiniteLatency   = time.Duration(math.MaxInt64)
)

// bystander appends to a topic that the workload does not use, in an open loop.
type bystander struct {
	start time.Time
	stop  func()

	mutex     sync.Mutex
	latencies []time.Duration // from the scheduled time; infinite for a failed or unfinished append
}

func startBystander(ctx context.Context, addresses []string) (*bystander, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(addresses...), kgo.DefaultProduceTopic(bystanderTopic),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.RecordDeliveryTimeout(bystanderTimeout),
		kgo.MetadataMinAge(50*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }))
	if err != nil {
		return nil, err
	}
	newRecord := func(index int) *kgo.Record {
		return &kgo.Record{Partition: int32(index % nodeCount), Value: make([]byte, 100)}
	}
	for partition := range nodeCount {
		if err := client.ProduceSync(ctx, newRecord(partition)).FirstErr(); err != nil {
			client.Close()
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	b := &bystander{start: time.Now(), stop: func() { cancel(); client.Close() }}
	go func() {
		for index := 0; retry.Sleep(ctx, time.Until(b.getScheduledTime(index))); index++ {
			b.mutex.Lock()
			b.latencies = append(b.latencies, infiniteLatency)
			b.mutex.Unlock()
			client.TryProduce(ctx, newRecord(index), func(_ *kgo.Record, err error) {
				b.mutex.Lock()
				defer b.mutex.Unlock()
				if err == nil {
					b.latencies[index] = time.Since(b.getScheduledTime(index))
				}
			})
		}
	}()
	return b, nil
}

func (b *bystander) getScheduledTime(index int) time.Time {
	return b.start.Add(time.Duration(index) * bystanderInterval)
}

// getP99 covers the appends that were scheduled from start to end.
func (b *bystander) getP99(start, end time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var latencies []time.Duration
	for index := int(start.Sub(b.start) / bystanderInterval); !b.getScheduledTime(index).After(end); index++ {
		if index >= len(b.latencies) {
			latencies = append(latencies, infiniteLatency)
		} else {
			latencies = append(latencies, b.latencies[index])
		}
	}
	if len(latencies) == 0 {
		return infiniteLatency
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*99/100]
}
