package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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

func (c securedCluster) requireNoCredentials(previousCertificate string, flags ...string) {
	require.Empty(c.t, c.MustRun("", append([]string{"user", "list"}, flags...)...))
	require.JSONEq(c.t, `{"acls": []}`, c.MustRun("", append([]string{"acl", "list", "--json"}, flags...)...))
	requireCommandError(c.t, c.Run("", append([]string{"user", "list", "--tls-dir", previousCertificate}, flags...)...), "revoked")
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
