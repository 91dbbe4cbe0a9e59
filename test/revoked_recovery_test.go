package test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

func TestRecoveryByARevokedCertificateFencesNoNodeThatKnowsIt(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	cluster.RequireEqualReplicas()
	cluster.Terminate(1)
	revoked := cluster.renewAdminCertificate()
	cluster.WaitUntil("the revocation is committed", func(context.Context) error {
		if result := cluster.Run("", "cert", "revoke", "--force"); !strings.Contains(result.Stderr, "nodes [1] have not confirmed") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	cluster.Terminate(2, 3)
	cluster.Restart(1)
	waitForRecoveryPlan(cluster.Cluster, "metadata")
	var acceptance error
	recovery := cluster.Run("", "group", "recover", "metadata", "--force", "--abandon-nodes", "2,3", "--credentials", "keep", "--tls-dir", revoked)
	if recovery.ExitCode == 0 {
		acceptance = errors.New("a node that has missed the revocation accepted the certificate")
	}
	expectedtest.RequireFailure(t, acceptance, "accepted the certificate")

	cluster.Restart(2, 3)
	const refusal, fence = "a revoked admin certificate has made", "from which this node was absent"
	for _, node := range cluster.Nodes[1:] {
		var log []byte
		cluster.WaitUntil("the node has met the recovery", func(context.Context) (err error) {
			if log, err = os.ReadFile(node.GetLogPath()); err == nil && !strings.Contains(string(log), refusal) && !strings.Contains(string(log), fence) {
				err = errors.New("its log does not name it")
			}
			return err
		})
		require.NotContains(t, string(log), fence)
	}
	cluster.WaitUntil("the other nodes run on", func(context.Context) error {
		if result := cluster.Run("", "user", "list", "--server", cluster.GetURL(2)); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}
