package test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestAuditLogRecordsChangesAndRefusalsWithoutSecrets(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1, Arguments: []string{"--audit-log", path}})
	clerk := cluster.createUser("clerk", "produce")
	admin, ctx := kadm.NewClient(cluster.NewKafkaClient()), t.Context()
	salt := []byte("salt-of-sixteen-bytes-or-more")
	_, err := admin.AlterUserSCRAMs(ctx, nil, []kadm.UpsertSCRAM{{User: "billing", Mechanism: kadm.ScramSha256, Iterations: 4096, Salt: salt, SaltedPassword: make([]byte, 32)}})
	require.NoError(t, err)
	_, err = admin.DeleteRecords(ctx, kadm.Offsets{"telemetry": {0: {Topic: "telemetry", At: -1}}})
	require.NoError(t, err)
	_, err = admin.CreateTopic(ctx, 1, 1, nil, "telemetry")
	require.ErrorIs(t, err, kerr.TopicAlreadyExists)
	cluster.MustRun("", "topic", "alter", "telemetry", "--set", "retention.ms=3600000", "--force")

	require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("clerk")), "payroll"), kerr.TopicAuthorizationFailed)
	for _, login := range []scram.Auth{{User: "clerk", Pass: "s3cret-typing-error"}, {User: getTestPassword("clerk"), Pass: "clerk"}} {
		require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(login.AsSha256Mechanism()), "telemetry"), kerr.SaslAuthenticationFailed)
		caller := cluster.newCaller(login.User)
		caller.password = login.Pass
		caller.sendUntilAnswered(1, "POST telemetry/records", "v", "unauthenticated")
	}
	clerk.sendUntilAnswered(1, "GET telemetry/partitions/0/records", "", "forbidden")
	require.Error(t, api.NewClient(cluster.GetURL(1), clerk.client).WithBasicAuth(clerk.user, clerk.password).RevokeUser(ctx, "billing"))
	request, err := http.NewRequestWithContext(ctx, http.MethodDelete, cluster.GetURL(1)+"/v1/admin/topics/other?purge=true&access_token=s3cret-token", nil)
	require.NoError(t, err)
	response, err := cluster.HTTPClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	_, err = admin.DeleteTopic(ctx, "telemetry")
	require.NoError(t, err)

	var content []byte
	cluster.WaitUntil("every event is written", func(context.Context) error {
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		var events []string
		for line := range strings.Lines(string(content)) {
			var event struct{ Principal, Address, Operation, Resource, Outcome, Detail string }
			if err := json.Unmarshal([]byte(line), &event); err != nil {
				return err
			}
			require.Regexp(t, `^127\.0\.0\.1:\d+$`, event.Address)
			events = append(events, strings.Join([]string{event.Principal, event.Operation, event.Resource, event.Outcome, event.Detail}, "|"))
		}
		for _, expected := range []string{
			`certificate:admin|POST /v1/admin/users|/v1/admin/users|succeeded|{"mode":"create","users":["clerk"]}`,
			`certificate:admin|AlterUserSCRAMCredentials|cluster|succeeded|{"scram_sha_256":"set","user":"billing"}`,
			`certificate:admin|DeleteRecords|topic:telemetry|succeeded|{"offsets":{"0":-1}}`,
			`certificate:admin|CreateTopics|topic:telemetry|failed|`,
			`certificate:admin|PATCH /v1/admin/topics/{topic}|/v1/admin/topics/telemetry|succeeded|{"set_config":{"retention.ms":"3600000"}}`,
			`certificate:admin|DeleteTopics|topic:telemetry|succeeded|`,
			`certificate:admin|DELETE /v1/admin/topics/{topic}|/v1/admin/topics/other|failed|purge=true`,
			`clerk|Metadata|topic:payroll|denied|`,
			`clerk|GET /v1/topics/{topic}/partitions/{partition}/records|/v1/topics/telemetry/partitions/0/records|denied|`,
			`clerk|DELETE /v1/admin/users/{user}|/v1/admin/users/billing|denied|`,
			`clerk|login||login_failed|`, `-|login||login_failed|`,
			`clerk|POST /v1/topics/{topic}/records||login_failed|`, `-|POST /v1/topics/{topic}/records||login_failed|`,
		} {
			if !slices.ContainsFunc(events, func(event string) bool { return strings.HasPrefix(event, expected) }) {
				return fmt.Errorf("no event is %s:\n%s", expected, strings.Join(events, "\n"))
			}
		}
		return nil
	})
	for _, secret := range []string{"s3cret", "stored_key", "credential_digest", base64.StdEncoding.EncodeToString(salt)} {
		require.NotContains(t, string(content), secret)
	}
}

func TestAuditEventsGoToTheNodeLogAtAnyLevel(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Arguments: []string{"--log-level", "error"}})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	cluster.Terminate(1)
	require.Regexp(t, `msg=audit principal=anonymous .* outcome=succeeded resource=/v1/admin/topics/events`, cluster.GetNode(1).GetLogTail(20))
}
