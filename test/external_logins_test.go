package test

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// getStatusCode reads path from node 1. token may be empty.
func (c securedCluster) getStatusCode(config *tls.Config, token, path string) int {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetURL(1)+path, nil)
	require.NoError(c.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func readMetrics(t *testing.T, cluster *testcluster.Cluster, id ids.Node) string {
	response, err := cluster.HTTPClient.Get(cluster.GetURL(id) + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestClientCertificateLogsInAUserAndNeverAnAdministrator(t *testing.T) {
	t.Parallel()
	cluster, authority := startSecuredCluster(t, testcluster.Options{NodeCount: 1}), authtest.NewClientAuthority(t)
	authority.Install(auth.GetNodeDirectory(cluster.CertificateDirectory, 1))
	cluster.Restart(1)
	cluster.WaitUntilHealthy()
	cluster.MustRun("", "user", "register", "truck-1", "node-1")
	cluster.MustRun("", "acl", "add", "*", "produce", "telemetry")
	newConfig := func(certificate tls.Certificate) *tls.Config {
		return &tls.Config{RootCAs: cluster.userTLS.RootCAs, Certificates: []tls.Certificate{certificate}}
	}
	truck := newConfig(authority.IssueCertificate("truck-1"))
	client := cluster.NewKafkaClient(kgo.DialTLSConfig(truck))
	require.NoError(t, cluster.produceRecord(client, "telemetry"))
	require.ErrorIs(t, cluster.produceRecord(client, "payroll"), kerr.TopicAuthorizationFailed)
	require.Equal(t, http.StatusOK, cluster.getStatusCode(truck, "", "/v1/topics/telemetry"))

	nodeConfig, err := auth.LoadClientConfig(auth.GetNodeDirectory(cluster.CertificateDirectory, 1))
	require.NoError(t, err)
	for _, refused := range []*tls.Config{nodeConfig, newConfig(authority.IssueCertificate("stranger")), newConfig(authority.IssueCertificate("admin", "pacelog-admin"))} {
		require.Equal(t, http.StatusUnauthorized, cluster.getStatusCode(refused, "", "/v1/topics/telemetry"))
	}
	require.Equal(t, http.StatusForbidden, cluster.getStatusCode(newConfig(authority.IssueCertificate("truck-1", "pacelog-admin")), "", "/v1/admin/users"))

	cluster.MustRun("", "user", "revoke", "truck-1", "--force")
	require.Equal(t, http.StatusUnauthorized, cluster.getStatusCode(truck, "", "/v1/topics/telemetry"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, client.Ping(ctx))
}

func TestTokenLogsInOnBothProtocolsUntilItExpires(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1, Arguments: issuer.GetServeArguments()})
	cluster.MustRun("", "user", "register", "billing")
	cluster.MustRun("", "acl", "add", "billing", "produce", "telemetry")
	require.Equal(t, http.StatusOK, cluster.getStatusCode(cluster.userTLS, issuer.IssueToken("billing", nil), "/v1/topics/telemetry"))
	require.Equal(t, http.StatusForbidden, cluster.getStatusCode(cluster.userTLS, issuer.IssueToken("billing", nil), "/v1/topics/payroll"))
	foreign := issuer.IssueToken("billing", map[string]any{"aud": "another"})
	require.Equal(t, http.StatusUnauthorized, cluster.getStatusCode(cluster.userTLS, foreign, "/v1/topics/telemetry"))
	require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(oauth.Auth{Token: foreign}.AsMechanism()), "telemetry"), kerr.SaslAuthenticationFailed)

	issuer.TokenLifetime.Store(int64(5 * time.Second))
	var lastToken atomic.Pointer[string]
	var isIssuerStopped atomic.Bool
	client := cluster.newUserClient(oauth.Oauth(func(context.Context) (oauth.Auth, error) {
		if !isIssuerStopped.Load() {
			lastToken.Store(new(issuer.IssueToken("billing", nil)))
		}
		return oauth.Auth{Token: *lastToken.Load()}, nil
	}))
	require.NoError(t, cluster.produceRecord(client, "telemetry"))
	first := *lastToken.Load()
	time.Sleep(5 * time.Second) // the client is idle past the expiry
	require.Equal(t, http.StatusUnauthorized, cluster.getStatusCode(cluster.userTLS, first, "/v1/topics/telemetry"))
	require.NoError(t, cluster.produceRecord(client, "telemetry"))
	require.NotContains(t, readMetrics(t, cluster.Cluster, 1), `reason="revoked"`, "the token was renewed on its connection")
	isIssuerStopped.Store(true)
	time.Sleep(5 * time.Second)
	require.ErrorIs(t, cluster.produceRecord(client, "telemetry"), kerr.SaslAuthenticationFailed)
	require.NotContains(t, cluster.GetNode(1).GetLogTail(1000), first)
}
