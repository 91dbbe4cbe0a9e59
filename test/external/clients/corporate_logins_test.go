//go:build external

package clients_test

import (
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/test/testcluster"
)

func TestClientsLogInByCertificateAndToken(t *testing.T) {
	t.Parallel()
	issuer, authority := authtest.StartIssuer(t), authtest.NewClientAuthority(t)
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true, NodeCount: 1, RackCount: 1, Arguments: issuer.GetServeArguments()})
	authority.Install(auth.GetNodeDirectory(cluster.CertificateDirectory, 1))
	cluster.Restart(1)
	cluster.WaitUntilHealthy()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	cluster.MustRun("", "user", "register", "billing")
	cluster.MustRun("", "acl", "add", "billing", "produce", "events")
	trusted, certificate := filepath.Join(cluster.CertificateDirectory, "ca.crt"), authority.IssueCertificate("billing")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	keyStore := writeFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw})))
	produceWithJava := func(recordCount string, settings ...string) {
		settings = append(settings, "ssl.truststore.type=PEM", "ssl.truststore.location="+trusted)
		command := newJavaCommand("org.apache.kafka.tools.ProducerPerformance", "--bootstrap-server", getBootstrap(cluster), "--topic", "events",
			"--num-records", recordCount, "--record-size", "10", "--throughput", "20", "--command-config", writeFile(t, settings...))
		command.Args = slices.Insert(command.Args, 1, "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls="+issuer.URL+"/token")
		require.Contains(t, mustRun(t, command, ""), recordCount+" records sent")
	}

	mustRun(t, newKcatCommand(cluster, []string{"security.protocol=SSL", "ssl.ca.location=" + trusted, "ssl.certificate.location=" + keyStore, "ssl.key.location=" + keyStore},
		"-P", "-t", "events"), "kcat\n")
	produceWithJava("1", "security.protocol=SSL", "ssl.keystore.type=PEM", "ssl.keystore.location="+keyStore)

	// The producer outlives its first token.
	issuer.TokenLifetime.Store(int64(15 * time.Second))
	produceWithJava("400", "security.protocol=SASL_SSL", "sasl.mechanism=OAUTHBEARER", "sasl.oauthbearer.token.endpoint.url="+issuer.URL+"/token",
		"sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
		"sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;", "sasl.login.refresh.window.factor=0.5",
		"sasl.oauthbearer.client.credentials.client.id=billing", "sasl.oauthbearer.client.credentials.client.secret=any")
	require.Greater(t, issuer.TokenRequestCount.Load(), int64(1))
	require.Equal(t, 402, strings.Count(cluster.MustRun("", "consume", "events"), "\n"))
	require.NotContains(t, cluster.GetNode(1).GetLogTail(1000), "login_failed")
}
