package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestAdminCommands(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SkipInit: true})
	result := c.Run("", "cluster", "status")
	require.Equal(t, 2, result.ExitCode, "%+v", result)
	require.Contains(t, result.Stdout, "cluster init")
	require.Contains(t, c.MustRun("", "cluster", "init"), "Initialized cluster")
	require.Regexp(t, `(?s)already initialized.*cluster-id: "[0-9a-f]{16}"`, c.MustRun("", "cluster", "init"))
	c.WaitUntilHealthy()

	require.Contains(t, c.MustRun("", "topic", "create", "events", "--policy", "delete", "--groups", "6"), "6 groups, 3 replicas each")
	requireCommandError(t, c.Run("", "topic", "create", "events", "--policy", "delete"), "exists")
	requireCommandError(t, c.Run("", "topic", "create", "other", "--policy", "delete", "--set", "retention=1"), `"retention"`)
	require.Regexp(t, `^HEALTHY\n`, c.MustRun("", "cluster", "status", "--wait", "2m"))
	require.Regexp(t, `events +6 +3 +delete`, c.MustRun("", "topic", "list"))
	require.Contains(t, c.MustRun("", "__complete", "topic", "describe", ""), "events\n")
	c.MustRun("a\nb\nc\n", "produce", "events", "--group", "2")
	require.Regexp(t, `events:2 +healthy .* 0 +3 `, c.MustRun("", "topic", "describe", "events"))
	require.Contains(t, c.MustRun("", "cluster", "verify", "events"), "EQUAL: compared 3 records in 6 groups")

	requireCommandError(t, c.Run("", "topic", "alter", "events", "--set", "retention.ms=1"), "can discard records", "not confirmed")
	require.Regexp(t, `retention.ms +604800000`, c.MustRun("", "topic", "describe", "events"))
	require.Regexp(t, `dead.node.timeout +4h`, c.MustRun("", "cluster", "config", "dead.node.timeout=4h"))
	require.Regexp(t, `dead.node.timeout +2h`, c.MustRun("", "cluster", "config", "--unset", "dead.node.timeout"))

	target := c.WaitForLeader("events:2")%3 + 1
	require.Contains(t, c.MustRun("", "group", "transfer-leader", "events:2", "--force", "--to", fmt.Sprint(target)), fmt.Sprintf("to node %d", target))
	require.Regexp(t, fmt.Sprintf(`\n%d +rack-%[1]d +leader +yes`, target), c.MustRun("", "group", "describe", "events:2"))
	requireCommandError(t, c.Run("", "group", "recover", "events:2", "--force"), "needs no recovery")

	c.WaitUntilHealthy()
	require.Contains(t, c.MustRun("", "node", "safe-to-stop", "--rack", "rack-3"), "YES")
	c.MustRun("", "node", "drain", "3", "--wait", "0")
	require.Regexp(t, `\n3 +rack-3 +up, drained`, c.MustRun("", "node", "list"))
	c.MustRun("", "node", "undrain", "3")
	c.Terminate(3)
	result = c.Run("", "node", "safe-to-stop", "2")
	require.Equal(t, 2, result.ExitCode, "%+v", result)
	require.Contains(t, result.Stdout, "majority")
	result = c.Run("", "cluster", "status", "--json")
	require.Equal(t, 2, result.ExitCode, "%+v", result)
	require.False(t, decodeJSONLines[api.Status](t, result.Stdout)[0].Nodes[2].IsAlive)

	c.WaitForLeader("metadata")
	requireCommandError(t, c.Run("n\n", "topic", "delete", "events"), "not confirmed")
	require.Contains(t, c.MustRun("y\n", "topic", "delete", "events"), "Deleted topic events")
	require.NotContains(t, c.MustRun("", "topic", "list"), "events")
}

func TestUserAndACLCommands(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, UseTLS: true})
	c.MustRun("", "topic", "create", "telemetry", "--policy", "delete")
	require.Equal(t, "Imported 2 users.\n", c.MustRun("name;password\r\ntruck-1;first-secret\r\ntruck-2;second-secret\r\n", "user", "import", "-"))
	reader := decodeJSONLines[api.Login](t, c.MustRun("", "user", "create", "reader", "--json"))[0]
	require.Equal(t, "reader\ntruck-1\ntruck-2\n", c.MustRun("", "user", "list"))
	runAs := func(login api.Login, stdin string, arguments ...string) testcluster.Result {
		command := c.NewCommand(append(arguments, "--user", login.Name)...)
		command.Env = append(command.Env, "PACELOG_PASSWORD="+login.Password)
		return testcluster.RunCommand(t, command, stdin)
	}
	runWithoutTLS := func(arguments ...string) testcluster.Result {
		return testcluster.RunCommand(t, testcluster.NewCommand(t, arguments...), "")
	}
	requireCommandError(t, runWithoutTLS("user", "list", "--server", c.GetNode(1).HTTPAddress), "--server uses TLS")
	requireCommandError(t, runWithoutTLS("consume", "telemetry", "--brokers", c.GetNode(1).KafkaAddress), "--tls-dir")
	requireCommandError(t, runAs(api.Login{Name: "reader", Password: "wrong"}, "", "user", "list"), "give --user")
	truck := api.Login{Name: "truck-1", Password: "first-secret"}
	requireCommandError(t, runAs(truck, "a\n", "produce", "telemetry"), "no right")
	c.MustRun("", "acl", "add", "truck-*", "produce", "tele", "--prefix")
	c.MustRun("", "acl", "add", "reader", "consume", "")
	require.Regexp(t, `truck-\* +produce +topic +prefix +"tele"`, c.MustRun("", "acl", "list"))

	require.Equal(t, testcluster.Result{Stdout: "Wrote 1 record to topic telemetry.\n"}, runAs(truck, "a\n", "produce", "telemetry"))
	require.Equal(t, testcluster.Result{Stdout: "a\n"}, runAs(reader, "", "consume", "telemetry"))
	requireCommandError(t, runAs(truck, "", "consume", "telemetry"), "no right")
	requireCommandError(t, runAs(reader, "b\n", "produce", "telemetry"), "Nothing was written")
	requireCommandError(t, runAs(reader, "", "topic", "delete", "telemetry", "--force"), "admin")

	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte("third-secret\r\n"), 0o600))
	require.NotContains(t, c.MustRun("", "user", "rotate", "reader", "--new-password-file", passwordPath), "third-secret")
	requireCommandError(t, runAs(reader, "", "consume", "telemetry"), "password of user reader was refused")
	require.Equal(t, "a\n", c.MustRun("", "consume", "telemetry", "--user", "reader", "--password-file", passwordPath))
	c.MustRun("", "user", "revoke", "truck-1", "--force")
	requireCommandError(t, runAs(truck, "a\n", "produce", "telemetry"), "was refused")
	c.MustRun("", "acl", "remove", "truck-*", "produce", "tele", "--prefix")
	require.NotContains(t, c.MustRun("", "acl", "list"), "truck")
	require.NotContains(t, c.GetNode(1).GetLogTail(1000), "-secret")
}

func TestServeRefusesAnotherNodesDataDirectory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	serve := func(id string) testcluster.Result {
		const anyPort = "127.0.0.1:0"
		result := c.Run("", "serve", "--node-id", id, "--data-dir", c.GetNode(1).GetDataDirectory(), "--kafka-addr", anyPort, "--peer-addr", anyPort, "--http-addr", anyPort)
		require.Equal(t, 1, strings.Count(result.Stderr, "\n"), result.Stderr)
		return result
	}
	requireCommandError(t, serve("1"), "is locked by another pacelog process")
	c.Terminate(1)
	requireCommandError(t, serve("2"), "node 1")
	c.Restart(1)
	c.WaitUntilHealthy()
}
