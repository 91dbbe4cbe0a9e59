package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/test/testcluster"
)

func TestStatusWarnsOfAConsumerThatCompactionPassed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t", Config: map[string]string{controller.CleanupPolicySetting: "compact"}})
	c.MustRun(formatNumberedLines(0, 100), "produce", "t", "--key", "truck")
	kafkaAdmin := kadm.NewClient(c.NewKafkaClient())
	for consumerGroup, offset := range map[string]int64{"late": 10, "current": 100} {
		offsets := kadm.Offsets{}
		offsets.AddOffset("t", 0, offset, -1)
		c.WaitUntil("the offset is committed", func(ctx context.Context) error { return kafkaAdmin.CommitAllOffsets(ctx, consumerGroup, offsets) })
	}
	detail, err := c.GetClient().DescribeTopic(t.Context(), "t")
	require.NoError(t, err)
	require.Zero(t, detail.WholeHistorySince)

	c.MustRun("", "topic", "compact", "t", "--retain", "0", "--force")
	c.WaitUntil("the status warns of the late consumer group only", func(ctx context.Context) error {
		status, err := c.GetClient().GetStatus(ctx)
		if err != nil {
			return err
		}
		warnings := slices.DeleteFunc(status.Warnings, func(warning api.Problem) bool { return warning.Kind != api.ProblemConsumerBehind })
		if len(warnings) != 1 || warnings[0].Message != `compaction or retention has passed consumer group "late" in 1 group (t:0)` {
			return fmt.Errorf("warnings %+v", warnings)
		}
		return nil
	})
	detail, err = c.GetClient().DescribeTopic(t.Context(), "t")
	require.NoError(t, err)
	require.NotZero(t, detail.WholeHistorySince)
}

func TestAdminRightsFollowTheTopicPrefix(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{UseTLS: true})
	ctx, operator := t.Context(), c.GetNodeClient(1)
	require.NoError(t, operator.ImportUsers(ctx, []api.Login{{Name: "depot", Password: "first password"}, {Name: "truck", Password: "second password"}}, nil))
	require.NoError(t, operator.AddACL(ctx, api.ACL{User: "depot", Right: controller.Admin, TopicPrefix: "depot."}))
	require.NoError(t, operator.AddACL(ctx, api.ACL{User: "truck", Right: controller.Produce}))
	withoutCertificate := c.TLSConfig.Clone()
	withoutCertificate.Certificates, withoutCertificate.GetClientCertificate = nil, nil
	// Rotation closes the user's open connections, which would race with the next request.
	client := api.NewClient(c.GetURL(1), &http.Client{Transport: &http.Transport{TLSClientConfig: withoutCertificate, DisableKeepAlives: true}})
	depot, truck := client.WithBasicAuth("depot", "first password"), client.WithBasicAuth("truck", "second password")
	createTopic := func(client *api.Client, name string) error {
		_, err := client.CreateTopic(ctx, api.CreateTopicRequest{Name: name, Config: map[string]string{controller.CleanupPolicySetting: "delete"}})
		return err
	}
	requireStatusCode := func(expected int, err error) {
		t.Helper()
		var refusal *api.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, expected, refusal.StatusCode, refusal.Message)
	}
	require.NoError(t, createTopic(depot, "depot.events"))
	requireStatusCode(http.StatusForbidden, createTopic(depot, "telemetry"))
	requireStatusCode(http.StatusForbidden, createTopic(truck, "telemetry"))
	requireStatusCode(http.StatusForbidden, depot.AddACL(ctx, api.ACL{User: "depot", Right: controller.Admin}))
	requireStatusCode(http.StatusUnauthorized, createTopic(client, "depot.other"))

	require.NoError(t, operator.RotateUser(ctx, api.Login{Name: "depot", Password: "third password"}))
	requireStatusCode(http.StatusUnauthorized, depot.DeleteTopic(ctx, "depot.events"))
	require.NoError(t, client.WithBasicAuth("depot", "third password").DeleteTopic(ctx, "depot.events"))
}
