package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"pacelog/internal/auth/authtest"
	"pacelog/test/testcluster"
)

func TestNodeThatRestartsWhileTheIssuerIsDownAdmitsTokens(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	cluster := startSecuredCluster(t, testcluster.Options{Arguments: issuer.GetServeArguments()})
	cluster.MustRun("", "user", "register", "truck-1")
	token := issuer.IssueToken("truck-1", nil)
	waitForLogin := func() {
		cluster.WaitUntil("node 1 admits the token", func(context.Context) error {
			if status := cluster.getStatusCode(cluster.userTLS, token, "/metrics"); status != http.StatusOK {
				return fmt.Errorf("status %d", status)
			}
			return nil
		})
	}
	waitForLogin()
	cluster.WaitUntil("every node has the keys", func(context.Context) error {
		if count := issuer.KeyRequestCount.Load(); count < int64(len(cluster.Nodes)) {
			return fmt.Errorf("%d requests", count)
		}
		return nil
	})
	issuer.Close()
	cluster.Restart(1)
	waitForLogin()
}
