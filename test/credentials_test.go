package test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/test/testcluster"
)

// renewAdminCertificate returns a directory with the previous one.
func (c securedCluster) renewAdminCertificate() string {
	previous := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(previous, os.DirFS(auth.GetAdminDirectory(c.CertificateDirectory))))
	c.MustRun("", "cert", "create", c.CertificateDirectory)
	return previous
}

func (c securedCluster) requireNoCredentials(previousCertificate string) {
	require.Empty(c.t, c.MustRun("", "user", "list"))
	require.JSONEq(c.t, `{"acls": []}`, c.MustRun("", "acl", "list", "--json"))
	requireCommandError(c.t, c.Run("", "user", "list", "--tls-dir", previousCertificate), "revoked")
}

func TestRestoreKeepsOrResetsCredentials(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{NodeCount: 1, RackCount: 1}
	source, directory := startSecuredCluster(t, options), t.TempDir()
	source.createUser("truck", auth.Consume)
	source.MustRun("", "acl", "add", "truck-*", "produce", "old", "--type", "any", "--prefix")
	createBackup(t, source.Cluster, directory)

	options.UseTLS = true
	kept := testcluster.Start(t, options)
	requireCommandError(t, kept.Run("", "backup", "restore", directory), "--credentials must be keep")
	restoreBackup(kept, directory, "--credentials", "keep")
	require.Equal(t, source.MustRun("", "acl", "list"), kept.MustRun("", "acl", "list"))

	reset := securedCluster{Cluster: testcluster.Start(t, options), t: t}
	previousCertificate := reset.renewAdminCertificate()
	restoreBackup(reset.Cluster, directory, "--credentials", "reset")
	require.Contains(t, reset.MustRun("", "topic", "list"), "telemetry")
	reset.requireNoCredentials(previousCertificate)
}

func TestRestoreIsUnfinishedUntilItsResetIsConfirmed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1}).MustRun("", "backup", "create", directory)

	target := securedCluster{Cluster: testcluster.Start(t, testcluster.Options{UseTLS: true}), t: t}
	previousCertificate := target.renewAdminCertificate()
	target.Terminate(3)
	restore := []string{"backup", "restore", directory, "--credentials", "reset"}
	for range 2 { // The repetition must not report a finished restore.
		requireCommandError(t, target.Run("", restore...), "nodes [3] have not confirmed")
	}
	target.Restart(3)
	target.WaitUntil("the restore finishes", func(context.Context) error {
		if result := target.Run("", restore...); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	target.requireNoCredentials(previousCertificate)
}

func TestMetadataRecoveryKeepsOrResetsCredentials(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"keep", "reset"} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			cluster := startSecuredCluster(t, testcluster.Options{})
			truck := cluster.createUser("truck", auth.Produce)
			cluster.RequireEqualReplicas()
			cluster.Terminate(1)
			previousCertificate := cluster.renewAdminCertificate()
			cluster.WaitUntil("the revocation succeeds", func(ctx context.Context) error {
				return cluster.GetClient().RotateUser(ctx, api.Login{Name: "truck", Password: "another-password"})
			})
			cluster.Kill(2, 3)
			cluster.Restart(1)
			waitForRecoveryPlan(cluster.Cluster, "metadata")
			require.Equal(t, "unavailable", truck.send(1, "GET telemetry", "").Code)

			recovery := []string{"group", "recover", "metadata", "--force", "--abandon-nodes", "2,3"}
			requireCommandError(t, cluster.Run("", recovery...), "--credentials must be keep")
			result := cluster.Run("", append(recovery, "--credentials", policy)...)
			require.Zero(t, result.ExitCode, result.Stderr)
			if policy == "keep" {
				require.Contains(t, result.Stderr, "is valid again")
				truck.waitForCode(1, "GET last-truck", "unknown_topic")
				return
			}
			require.Contains(t, result.Stderr, "nodes [2 3] have not confirmed")
			truck.sendUntilAnswered(1, "GET telemetry", "", "unauthenticated")
			cluster.requireNoCredentials(previousCertificate)
		})
	}
}
