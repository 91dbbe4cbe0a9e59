//go:build external

package clients_test

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// adminFunction runs create, shorten, truncate or delete with one long-lived client, and returns "ok" or the error.
type adminFunction func(operation, topic string) string

func startLineAdmin(t *testing.T, command *exec.Cmd) adminFunction {
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		assert.NoError(t, command.Wait())
	})
	lines := bufio.NewScanner(output)
	return func(operation, topic string) string {
		_, err := fmt.Fprintln(input, operation, topic)
		require.NoError(t, err)
		require.True(t, lines.Scan(), "the client has exited")
		return lines.Text()
	}
}

func startFranzGoAdmin(t *testing.T, cluster *testcluster.Cluster) adminFunction {
	admin := kadm.NewClient(cluster.NewKafkaClient())
	return func(operation, topic string) string {
		var err error
		switch operation {
		case "create":
			_, err = admin.CreateTopic(t.Context(), 3, 3, nil, topic)
		case "shorten":
			results, requestErr := admin.AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "retention.ms", Value: new("3600000")}}, topic)
			if err = requestErr; err == nil {
				err = results[0].Err
			}
		case "truncate":
			var offsets kadm.Offsets
			for partition := range int32(3) {
				offsets.AddOffset(topic, partition, -1, -1)
			}
			results, requestErr := admin.DeleteRecords(t.Context(), offsets)
			err = cmp.Or(requestErr, results.Error())
		default:
			_, err = admin.DeleteTopic(t.Context(), topic)
		}
		if err != nil {
			return err.Error()
		}
		return "ok"
	}
}

func TestLongLivedAdminClientsDeleteRecordsAfterChanges(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"java", "franz-go", "librdkafka"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			var runOperation adminFunction
			switch library {
			case "java":
				runOperation = startLineAdmin(t, newJavaCommand("LineAdmin.java", getBootstrap(cluster)))
			case "franz-go":
				runOperation = startFranzGoAdmin(t, cluster)
			default:
				runOperation = startLineAdmin(t, exec.Command(cacheDirectory+"/python/bin/python", "line_admin.py", getBootstrap(cluster)))
			}
			operations := []string{"shorten", "truncate", "delete"}
			for index := range 5 {
				for _, operation := range append([]string{"create"}, operations...) {
					assert.Equal(t, "ok", runOperation(operation, fmt.Sprint("own-", index)), operation)
				}
			}
			for _, operation := range operations {
				cluster.CreateTopic(api.CreateTopicRequest{Name: operation, GroupCount: 3})
				cluster.MustRun("", "topic", "delete", operation, "--force")
				cluster.CreateTopic(api.CreateTopicRequest{Name: operation, GroupCount: 3})
				result := runOperation(operation, operation)
				if library == "librdkafka" { // it repeats no admin request itself
					require.Contains(t, result, "_TRANSPORT", operation)
					result = runOperation(operation, operation)
				}
				require.Equal(t, "ok", result, operation)
			}
		})
	}
}
