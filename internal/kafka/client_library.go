package kafka

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// ClientLibrary is a client implementation that some responses are adapted to. It is empty for any other.
type ClientLibrary string

// The libraries. Librdkafka includes its bindings.
const (
	Librdkafka ClientLibrary = "librdkafka"
	Java       ClientLibrary = "java"
	FranzGo    ClientLibrary = "franz-go"
	Sarama     ClientLibrary = "sarama"
)

func identifyLibrary(request *kmsg.ApiVersionsRequest) ClientLibrary {
	switch name := request.ClientSoftwareName; {
	case strings.HasPrefix(name, "confluent-kafka") || strings.Contains(name+request.ClientSoftwareVersion, "rdkafka"):
		return Librdkafka
	case name == "apache-kafka-java":
		return Java
	case name == "kgo":
		return FranzGo
	case name == "sarama":
		return Sarama
	}
	return ""
}
