package memory

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

func TestDecompressionStaysWithinASmallMemoryLimit(t *testing.T) {
	const limitBytes, maxRoundCount = 64 << 20, 20
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Arguments: []string{"--memory-limit=64MiB"}})
	s := &scenario{Node: cluster.GetNode(1), t: t, cluster: cluster}
	cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1, ReplicaCount: 1})
	// The peak of one round depends on when the collector runs.
	for round := 0; round < maxRoundCount && getPeakResidentBytes(t, s.GetProcessID()) <= limitBytes; round++ {
		for _, codec := range []kgo.CompressionCodec{kgo.ZstdCompression(), kgo.GzipCompression(), kgo.Lz4Compression()} {
			s.produceValues(make([]byte, batch.MaxDecompressedBytes-1<<20), 3, codec)
			s.produceValues(make([]byte, 1_000_000), 50, kgo.NoCompression())
		}
	}
	var err error
	if peakBytes := getPeakResidentBytes(t, s.GetProcessID()); peakBytes > limitBytes {
		err = fmt.Errorf("peak RSS is %d MiB, above the memory limit", peakBytes>>20)
	}
	expectedtest.RequireFailure(t, err, "above the memory limit")
}

func TestPartitionsThatExceedTheMemoryLimitAreRefused(t *testing.T) {
	const limitBytes, partitionCount = 64 << 20, 5000
	if testing.Short() {
		t.Skip("creates 5,000 partitions")
	}
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Arguments: []string{"--memory-limit=64MiB"}})
	cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: partitionCount, ReplicaCount: 1})
	var err error
	if peakBytes := getPeakResidentBytes(t, cluster.GetNode(1).GetProcessID()); peakBytes > limitBytes {
		err = fmt.Errorf("the topic was created, and peak RSS is %d MiB", peakBytes>>20)
	}
	expectedtest.RequireFailure(t, err, "the topic was created")
}
