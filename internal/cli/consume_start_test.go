package cli

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// serveOffsets is a broker with one partition, which gains a record after each unsuccessful search by time.
func serveOffsets(socket net.Conn, logEnd *atomic.Int64) {
	defer socket.Close()
	for size := int32(0); binary.Read(socket, binary.BigEndian, &size) == nil; {
		frame, _ := io.ReadAll(io.LimitReader(socket, int64(size))) // ReadFrom refuses a short frame
		reader := kbin.Reader{Src: frame}
		request := kmsg.RequestForKey(reader.Int16())
		request.SetVersion(reader.Int16())
		correlationID, _ := reader.Int32(), reader.NullableString()
		if request.ReadFrom(reader.Src) != nil {
			return
		}
		response := request.ResponseKind()
		switch response := response.(type) {
		case *kmsg.ApiVersionsResponse:
			response.ApiKeys = []kmsg.ApiVersionsResponseApiKey{{ApiKey: kmsg.Metadata.Int16(), MaxVersion: 1}, {ApiKey: kmsg.ListOffsets.Int16(), MaxVersion: 1}}
		case *kmsg.MetadataResponse:
			response.Brokers = []kmsg.MetadataResponseBroker{{Host: "localhost", Port: 1}}
			response.Topics = []kmsg.MetadataResponseTopic{{Topic: new("events"), Partitions: []kmsg.MetadataResponseTopicPartition{{}}}}
		case *kmsg.ListOffsetsResponse:
			offset := logEnd.Load()
			if request.(*kmsg.ListOffsetsRequest).Topics[0].Partitions[0].Timestamp >= 0 {
				offset = -1
				logEnd.Add(1)
			}
			response.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: "events", Partitions: []kmsg.ListOffsetsResponseTopicPartition{{Offset: offset}}}}
		}
		_, _ = socket.Write(kbin.AppendBytes(nil, response.AppendTo(kbin.AppendInt32(nil, correlationID)))) // the next read fails too
	}
}

func TestFollowFromATimeSkipsNoRecordAppendedDuringTheSearch(t *testing.T) {
	var logEnd atomic.Int64
	client, err := kgo.NewClient(kgo.MaxVersions(kversion.V1_0_0()), kgo.Dialer(func(context.Context, string, string) (net.Conn, error) {
		socket, accepted := net.Pipe()
		go serveOffsets(accepted, &logEnd)
		return socket, nil
	}))
	require.NoError(t, err)
	defer client.Close()
	c := &consumer{
		client: client, topic: &topicInfo{name: "events", groups: []int32{0}}, timeout: time.Minute,
		options: consumeOptions{from: "1m", isFollowing: true},
	}
	require.NoError(t, c.findRanges(t.Context()))
	require.EqualValues(t, 1, logEnd.Load())
	require.Zero(t, c.ranges[0].next)
}
