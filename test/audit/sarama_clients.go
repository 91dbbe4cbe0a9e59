package main

import (
	"errors"
	"sync"
	"time"

	"github.com/IBM/sarama"
)

// newSaramaConfig uses the lossless settings of docs/clients.md, and timeouts that expire during a fault.
func (w *workload) newSaramaConfig() *sarama.Config {
	config := sarama.NewConfig()
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests, config.Producer.Retry.Max = true, sarama.WaitForAll, 1, 1200
	config.Metadata.Retry.Max = 480
	config.Producer.Return.Successes, config.Producer.Partitioner = true, sarama.NewManualPartitioner
	config.Producer.Timeout, config.Net.ReadTimeout = 1500*time.Millisecond, 8*time.Second
	config.Consumer.Offsets.Initial, config.Consumer.Group.ResetInvalidOffsets = sarama.OffsetOldest, false
	config.Consumer.Group.Session.Timeout, config.Consumer.Group.Rebalance.Timeout = 6*time.Second, 6*time.Second
	config.Consumer.Group.Heartbeat.Interval, config.Consumer.Return.Errors = time.Second, true
	if w.usesTLS {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, w.tlsConfig
		config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, auditLogin.name, auditLogin.password
	}
	return config
}

// runSaramaProducer appends through an idempotent producer, which must never fail a record.
func (w *workload) runSaramaProducer(name string, group Group) {
	producer, err := sarama.NewAsyncProducer(w.listAddresses(kafkaPort), w.newSaramaConfig())
	mustSucceed(err)
	var pending sync.Map // Append by Sequence.
	var results sync.WaitGroup
	finishAppend := func(message *sarama.ProducerMessage, err error) {
		if value, isPending := pending.LoadAndDelete(message.Metadata); isPending {
			w.addDelivery(value.(Append), message.Offset, err)
			results.Done()
		}
	}
	var receivers sync.WaitGroup
	receivers.Go(func() {
		for message := range producer.Successes() {
			finishAppend(message, nil)
		}
	})
	receivers.Go(func() {
		for failure := range producer.Errors() {
			finishAppend(failure.Msg, failure.Err)
		}
	})
	isClosed := make(chan struct{})
	go func() {
		defer close(isClosed)
		for index := int64(0); sleepUnlessDone(w.writeContext, 20*time.Millisecond); index++ {
			attempt := w.startKeyedAppend(name, group, index)
			results.Add(1)
			pending.Store(index, attempt)
			id := attempt.Records[0].ID
			producer.Input() <- &sarama.ProducerMessage{Topic: group.Topic, Partition: group.Partition, Metadata: index, Offset: -1,
				Key: sarama.StringEncoder(id), Value: sarama.StringEncoder(buildValue(id))}
		}
		results.Wait() // Closing fails the messages that are being retried.
		producer.AsyncClose()
		receivers.Wait()
	}()
	select {
	case <-isClosed:
	case <-w.readContext.Done():
	}
	for index := range pending.Range {
		finishAppend(&sarama.ProducerMessage{Metadata: index}, errors.New("no result at the end of the run"))
	}
}

// runSaramaMember consumes as a member of a consumer group, which must never find its offset out of range.
func (w *workload) runSaramaMember() {
	member, err := sarama.NewConsumerGroup(w.listAddresses(kafkaPort), saramaConsumerGroup, w.newSaramaConfig())
	mustSucceed(err)
	defer member.Close()
	w.readers.Go(func() {
		for err := range member.Errors() {
			if errors.Is(err, sarama.ErrOffsetOutOfRange) {
				w.history.addAssertion(promiseDelivery, saramaConsumerGroup+" fetch", nil, err)
			}
		}
	})
	for sleepUnlessDone(w.readContext, 100*time.Millisecond) {
		_ = member.Consume(w.readContext, []string{consumerGroupTopic}, saramaHandler{w}) // Ends at each rebalance, and fails during faults.
	}
}

type saramaHandler struct{ *workload }

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	position := max(0, claim.InitialOffset())
	for message := range claim.Messages() {
		received := jsonRecord{Offset: message.Offset, Key: string(message.Key)}
		if message.Value != nil {
			received.Value = new(string(message.Value))
		}
		for _, header := range message.Headers {
			received.Headers = append(received.Headers, jsonHeader{string(header.Key), string(header.Value)})
		}
		h.addConsumedRecord(saramaConsumerGroup, Group{Topic: message.Topic, Partition: message.Partition}, position, received)
		position = message.Offset + 1
		session.MarkMessage(message, "")
	}
	return nil
}
