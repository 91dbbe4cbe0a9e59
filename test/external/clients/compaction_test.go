//go:build external

package clients_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestConsumersReadAcrossCompactedBatchesOfEveryCodec(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "state", GroupCount: 1, Config: map[string]string{"cleanup.policy": "compact"}})
	const versionCount, keyCount = 100, 3
	var expected []string
	for _, codec := range []string{"none", "gzip", "snappy", "lz4", "zstd"} {
		var lines []string
		for index := range versionCount * keyCount {
			lines = append(lines, fmt.Sprintf("%s-%d:%d\n", codec, index%keyCount, index))
		}
		mustRun(t, newKcatCommand(cluster, nil, "-P", "-K:", "-z", codec, "-t", "state"), strings.Join(lines, ""))
		expected = append(expected, lines[len(lines)-keyCount:]...)
	}
	cluster.MustRun("", "topic", "compact", "state", "--retain", "0", "--force")
	cluster.WaitUntil("kcat reads the latest record of each key", func(context.Context) error {
		if output := mustRun(t, newKcatCommand(cluster, nil, "-C", "-e", "-K:", "-X", "check.crcs=true", "-t", "state"), ""); output != strings.Join(expected, "") {
			return fmt.Errorf("it read %d lines", strings.Count(output, "\n"))
		}
		return nil
	})
	require.Equal(t, strings.Join(expected, ""), mustRun(t, newJavaCommand("org.apache.kafka.tools.consumer.ConsoleConsumer",
		"--bootstrap-server", getBootstrap(cluster), "--topic", "state", "--partition", "0", "--offset", "earliest", "--max-messages", fmt.Sprint(len(expected)),
		"--formatter-property", "print.key=true", "--formatter-property", "key.separator=:"), ""))
}
