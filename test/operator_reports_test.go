package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestStoppingNodePassesItsDroppedRecordCountToAPeer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	list, err := c.GetClient().ListNodes(t.Context())
	require.NoError(t, err)
	socket, err := net.Dial("tcp", list.Nodes[0].KafkaAddress)
	require.NoError(t, err)
	request := &kmsg.ProduceRequest{Version: 3, Topics: []kmsg.ProduceRequestTopic{{Topic: "unknown", Partitions: make([]kmsg.ProduceRequestTopicPartition, 1)}}}
	_, err = socket.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("sensor")).AppendRequest(nil, request, 1))
	require.NoError(t, err)
	_, err = io.ReadAll(socket) // the server closes after the drop
	require.NoError(t, errors.Join(err, socket.Close()))
	c.Terminate(1)

	var metrics strings.Builder
	for _, id := range []ids.Node{2, 3} {
		response, err := http.Get(c.GetURL(id) + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&metrics, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
	}
	require.True(t, strings.Contains(metrics.String(), `pacelog_kafka_dropped_records_total{client_id="sensor"} 1`))
}

func TestForgottenGroupsKeepTheirNodes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader(controller.MetadataGroupName)
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.Kill(2, 3)
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.Restart(2, 3)
	client := c.GetNodeClient(1)
	c.WaitUntil("node 2 holds a forgotten group", func(ctx context.Context) error {
		list, err := client.ListForgottenGroups(ctx)
		if err == nil && (len(list.Groups) != 1 || !slices.Contains(list.Groups[0].Nodes, 2)) {
			err = fmt.Errorf("groups %+v", list.Groups)
		}
		return err
	})
	c.WaitUntilHealthy()

	answer, err := client.CheckSafeToStop(t.Context(), api.NodeSelection{Nodes: []ids.Node{1, 2, 3}})
	require.NoError(t, err)
	require.Contains(t, strings.Join(answer.Reasons, "\n"), "only copy of forgotten groups")
	_, err = client.StartDecommission(t.Context(), 2)
	require.ErrorContains(t, err, "node 2 holds forgotten groups")

	c.MustRun("", "group", "forgotten", "delete", "2", "--force")
	c.WaitUntil("the decommissioning starts", func(ctx context.Context) error {
		_, err := client.StartDecommission(ctx, 2)
		return err
	})
}
