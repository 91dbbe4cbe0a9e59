//go:build external

package clients_test

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/IBM/sarama"
	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/test/history"
	"pacelog/test/testcluster"
)

func TestClientsLogInOverTLS(t *testing.T) {
	t.Parallel()
	const user, password = "truck-1", "correct-horse-battery"
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true, NodeCount: 1, RackCount: 1})
	require.NoError(t, cluster.GetClient().CreateUser(t.Context(), api.Login{Name: user, Password: password}))
	for _, right := range []auth.Right{auth.Produce, auth.Consume} {
		require.NoError(t, cluster.GetClient().AddACL(t.Context(), api.ACL{User: user, Right: right, TopicPrefix: "fleet."}))
	}
	ledger := history.NewLedger(cluster, "fleet.events")
	cluster.CreateTopic(api.CreateTopicRequest{Name: "fleet.kcat", GroupCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "payroll", GroupCount: 1})
	authority := filepath.Join(auth.GetAdminDirectory(cluster.CertificateDirectory), "ca.crt")
	getRdkafkaSettings := func(mechanism, password string) []string {
		return []string{"security.protocol=SASL_SSL", "ssl.ca.location=" + authority, "sasl.mechanism=" + mechanism, "sasl.username=" + user, "sasl.password=" + password}
	}

	for _, mechanism := range auth.Mechanisms {
		mustRun(t, newKcatCommand(cluster, getRdkafkaSettings(mechanism, password), "-P", "-t", "fleet.kcat"), mechanism+"\n")
	}
	require.Contains(t, runCommand(t, newKcatCommand(cluster, getRdkafkaSettings("PLAIN", password), "-P", "-t", "payroll"), "x\n").Stderr, "Topic authorization failed")
	require.Contains(t, runCommand(t, newKcatCommand(cluster, getRdkafkaSettings("SCRAM-SHA-256", "wrong"), "-L", "-m", "2"), "").Stderr, auth.ErrBadCredentials.Error())

	config := newSaramaConfig()
	config.Net.TLS.Enable, config.Net.TLS.Config = true, &tls.Config{RootCAs: cluster.TLSConfig.RootCAs}
	config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, user, password
	producer, err := sarama.NewSyncProducer(cluster.GetKafkaAddresses(), config)
	require.NoError(t, err)
	_, _, err = producer.SendMessage(&sarama.ProducerMessage{Topic: "fleet.kcat", Value: sarama.StringEncoder("sarama")})
	require.NoError(t, err)
	require.NoError(t, producer.Close())
	require.Equal(t, strings.Join(auth.Mechanisms, "\n")+"\nsarama\n",
		mustRun(t, newKcatCommand(cluster, getRdkafkaSettings("PLAIN", password), "-C", "-e", "-t", "fleet.kcat"), ""))

	finish := startJavaProducer(t, cluster, ledger, "security.protocol=SASL_SSL", "ssl.truststore.type=PEM", "ssl.truststore.location="+authority,
		"sasl.mechanism=SCRAM-SHA-512",
		fmt.Sprintf("sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username=%q password=%q;", user, password))
	startProcess(t, newPythonCommand(cluster, "consume", ledger.Name, getRdkafkaSettings("SCRAM-SHA-256", password)...), ledger)
	history.WaitForProgress(cluster, ledger)
	finish()
	ledger.RequireExactlyOnce(t, cluster)
}
