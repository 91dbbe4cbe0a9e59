package main

import (
	"context"
	"log"
	"sync"
	"time"

	"github.com/IBM/sarama"
)

type saramaLibrary struct {
	ctx     context.Context
	cluster *cluster
}

func startSarama(ctx context.Context, c *cluster) (library, error) {
	return &saramaLibrary{ctx, c}, nil
}

func (l *saramaLibrary) newConfig(c *client) *sarama.Config {
	config := sarama.NewConfig()
	config.ClientID = c.name
	if l.cluster.tlsConfig != nil {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, l.cluster.tlsConfig
		config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, userName, password
	}
	return config
}

func (l *saramaLibrary) startProducer(c *client) (sendFunc, error) {
	config := l.newConfig(c)
	config.Producer.Return.Successes, config.Producer.Partitioner = true, sarama.NewManualPartitioner
	if c.isIdempotent {
		config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	}
	producer, err := sarama.NewAsyncProducer(l.cluster.listBrokers(), config)
	if err != nil {
		return nil, err
	}
	go func() {
		for message := range producer.Successes() {
			c.addOutcome(string(message.Value.(sarama.StringEncoder)), max(message.Offset, unknownOffset))
		}
	}()
	go func() {
		var logOnce sync.Once
		for failure := range producer.Errors() {
			logOnce.Do(func() { log.Printf("%s: %v", c.name, failure) })
			c.addOutcome(string(failure.Msg.Value.(sarama.StringEncoder)), failedOffset)
		}
	}()
	return func(partition int32, value string) {
		select {
		case producer.Input() <- &sarama.ProducerMessage{Topic: c.topic.name, Partition: partition, Value: sarama.StringEncoder(value)}:
		case <-l.ctx.Done():
		}
	}, nil
}

func (l *saramaLibrary) startConsumer(c *client) error {
	config := l.newConfig(c)
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	group, err := sarama.NewConsumerGroup(l.cluster.listBrokers(), c.name, config)
	if err != nil {
		return err
	}
	go func() {
		for l.ctx.Err() == nil {
			if group.Consume(l.ctx, []string{c.topic.name}, saramaHandler{c}) != nil {
				time.Sleep(pollInterval)
			}
		}
	}()
	return nil
}

type saramaHandler struct{ client *client }

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		h.client.addOutcome(string(message.Value), message.Offset)
		session.MarkMessage(message, "")
	}
	return nil
}
