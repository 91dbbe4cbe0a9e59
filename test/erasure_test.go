package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// countSegmentsWith returns the number of segment files, on all nodes, that contain value.
func countSegmentsWith(t *testing.T, cluster *testcluster.Cluster, value []byte) (count int) {
	for _, node := range cluster.Nodes {
		require.NoError(t, filepath.WalkDir(node.GetDataDirectory(), func(path string, _ fs.DirEntry, err error) error {
			var content []byte
			if err == nil && filepath.Ext(path) == ".seg" {
				content, err = os.ReadFile(path)
			}
			if bytes.Contains(content, value) {
				count++
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return count
}

func TestMaximumCompactionLagErasesADeletedValueFromEverySegment(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "people", GroupCount: 1, Config: map[string]string{
		"cleanup.policy": "compact", "max.compaction.lag.ms": "2000",
	}})
	client := cluster.NewKafkaClient(kgo.ProducerBatchCompression(kgo.NoCompression()))
	produce := func(key string, value []byte) {
		require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "people", Key: []byte(key), Value: value}).FirstErr())
	}
	secret := make([]byte, 64<<10) // random, so it is stored as it is
	_, _ = rand.Read(secret)
	otherCount := 0
	waitForCopyCount := func(expected int) {
		cluster.WaitUntil(fmt.Sprintf("%d segments hold the value", expected), func(context.Context) error {
			otherCount++
			produce(strconv.Itoa(otherCount), []byte("other"))
			if count := countSegmentsWith(t, cluster, secret[:64]); count != expected {
				return fmt.Errorf("%d hold it", count)
			}
			return nil
		})
	}
	produce("person", secret)
	waitForCopyCount(3)
	produce("person", nil)
	waitForCopyCount(0)
}
