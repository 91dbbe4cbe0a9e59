//go:build external

package clients_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/IBM/sarama"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/test/testcluster"
)

// startSender starts one idempotent producer for any number of topics. It calls report once for each value.
type startSender func(t testing.TB, cluster *testcluster.Cluster, report func(value string, err error)) (send func(topic, value string))

func listSenders() map[string]startSender {
	return map[string]startSender{
		"java": startJavaSender, "librdkafka": startPythonSender, "franz": startFranzSender, "sarama": startSaramaSender,
	}
}

func startJavaSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	return startProcessSender(t, newJavaCommand("LineProducer.java", getBootstrap(cluster)), report)
}

func startPythonSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	return startProcessSender(t, exec.Command(cacheDirectory+"/python/bin/python", "line_producer.py", getBootstrap(cluster)), report)
}

func startProcessSender(t testing.TB, command *exec.Cmd, report func(string, error)) func(topic, value string) {
	p := startProcessWithOutput(t, command, func(line []byte) {
		if value, message, hasFailed := strings.Cut(string(line), " "); hasFailed {
			report(value, errors.New(message))
		} else {
			report(value, nil)
		}
	})
	return func(topic, value string) {
		if _, err := fmt.Fprintln(p.stdin, topic, value); err != nil {
			report(value, err)
		}
	}
}

func startFranzSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	client := cluster.NewKafkaClient()
	return func(topic, value string) {
		client.Produce(t.Context(), &kgo.Record{Topic: topic, Value: []byte(value)}, func(_ *kgo.Record, err error) { report(value, err) })
	}
}

func startSaramaSender(t testing.TB, cluster *testcluster.Cluster, report func(string, error)) func(topic, value string) {
	producer, err := sarama.NewAsyncProducer(cluster.GetKafkaAddresses(), newSaramaConfig())
	require.NoError(t, err)
	t.Cleanup(producer.AsyncClose)
	go func() {
		for message := range producer.Successes() {
			report(message.Metadata.(string), nil)
		}
	}()
	go func() {
		for failure := range producer.Errors() {
			report(failure.Msg.Metadata.(string), failure.Err)
		}
	}()
	return func(topic, value string) {
		producer.Input() <- &sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(value), Metadata: value}
	}
}
