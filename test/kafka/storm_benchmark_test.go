package kafka_test

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/xdg-go/scram"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/test/testcluster"
)

// exchange does not decode the answer if response is nil, to leave the CPU to the server.
func exchange(client *kafkatest.Client, request kmsg.Request, response kmsg.Response) error {
	if err := client.SendRequests(request); err != nil {
		return err
	}
	body, err := client.ReceiveBody(request)
	if err != nil || response == nil {
		return err
	}
	response.SetVersion(request.GetVersion())
	return response.ReadFrom(body)
}

// reconnect does what a producer does before its first append.
func reconnect(address string, config *tls.Config, login *scram.Client) error {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	client := kafkatest.NewClient(conn)
	err = errors.Join(exchange(client, &kmsg.ApiVersionsRequest{}, nil), exchange(client, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "SCRAM-SHA-256"}, nil))
	var response kmsg.SASLAuthenticateResponse
	for conversation := login.NewConversation(); err == nil; {
		var message string
		if message, err = conversation.Step(string(response.SASLAuthBytes)); conversation.Valid() {
			return errors.Join(exchange(client, &kmsg.MetadataRequest{Version: 8}, nil), exchange(client, &kmsg.InitProducerIDRequest{}, nil))
		}
		err = errors.Join(err, exchange(client, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte(message)}, &response), kerr.ErrorForCode(response.ErrorCode))
	}
	return err
}

// measureAppends appends 2,000 records a second, open loop, while run runs, and returns the sorted latencies.
func measureAppends(b *testing.B, client *kgo.Client, run func()) []time.Duration {
	var latencies []time.Duration // the client calls its callbacks one at a time
	done, value := make(chan struct{}), make([]byte, 1000)
	var pending sync.WaitGroup
	pending.Go(func() {
		for scheduled := time.Now(); ; scheduled = scheduled.Add(time.Second / 2000) {
			select {
			case <-done:
				return
			case <-time.After(time.Until(scheduled)):
			}
			pending.Add(1)
			client.Produce(b.Context(), &kgo.Record{Topic: "live", Value: value}, func(_ *kgo.Record, err error) {
				if err != nil {
					b.Error(err)
				}
				latencies = append(latencies, time.Since(scheduled))
				pending.Done()
			})
		}
	})
	run()
	close(done)
	pending.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkReconnectStorm reports the latency of appends to a node with 4 cores, before and while its share
// of 40,000 producers over 60 servers logs in with TLS and SCRAM and loads the metadata of 2,000 partitions.
func BenchmarkReconnectStorm(b *testing.B) {
	const clientCount, user, password = 667, "truck", "correct-horse-battery"
	b.Setenv("GOMAXPROCS", "4")
	cluster := testcluster.Start(b, testcluster.Options{UseTLS: true, NodeCount: 1, RackCount: 1})
	require.NoError(b, cluster.GetClient().CreateUser(b.Context(), api.Login{Name: user, Password: password}))
	require.NoError(b, cluster.GetClient().AddACL(b.Context(), api.ACL{User: user, Right: auth.Produce, TopicPrefix: "fleet"}))
	cluster.CreateTopic(api.CreateTopicRequest{Name: "fleet", GroupCount: 2000})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "live", GroupCount: 8})
	login, err := scram.SHA256.NewClient(user, password, "")
	require.NoError(b, err)
	address, config := cluster.GetKafkaAddresses()[0], &tls.Config{RootCAs: cluster.TLSConfig.RootCAs}
	require.NoError(b, reconnect(address, config, login)) // derives the keys once
	client := cluster.NewKafkaClient(kgo.ProducerLinger(0))
	measureAppends(b, client, func() { time.Sleep(time.Second) })

	before := measureAppends(b, client, func() { time.Sleep(3 * time.Second) })
	start := time.Now()
	during := measureAppends(b, client, func() {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				if err := reconnect(address, config, login); err != nil {
					b.Error(err)
				}
			})
		}
		clients.Wait()
	})
	b.ReportMetric(time.Since(start).Seconds(), "storm-s")
	b.ReportMetric(before[len(before)*99/100].Seconds()*1000, "p99-before-ms")
	b.ReportMetric(during[len(during)*99/100].Seconds()*1000, "p99-during-ms")
	b.ReportMetric(during[len(during)-1].Seconds()*1000, "max-during-ms")
	b.ReportMetric(0, "ns/op")
}
