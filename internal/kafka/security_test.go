package kafka

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const testUser, testPassword = "truck-1", "a long password"

// secureHarness has TLS, and testUser, who may only produce to testTopic.
type secureHarness struct {
	*harness
	adminConfig, userConfig *tls.Config
}

func startSecureHarness(t testing.TB, options ...func(*fakeNode, *Config)) *secureHarness {
	directory := t.TempDir()
	require.NoError(t, auth.CreateCertificates(directory, auth.CertificateRequest{Nodes: map[ids.Node][]string{1: {"127.0.0.1"}}}))
	h := &secureHarness{harness: startHarness(t, func(n *fakeNode, config *Config) {
		certificates, err := auth.LoadCertificates(auth.GetNodeDirectory(directory, 1), config.Logger)
		require.NoError(t, err)
		config.TLS, config.Authenticator = certificates.GetServerConfig(), auth.NewAuthenticator(n.GetCatalog)
		go config.Authenticator.Run(t.Context(), n.WatchTopology)
		for _, option := range options {
			option(n, config)
		}
	})}
	var err error
	h.adminConfig, err = auth.LoadClientConfig(auth.GetAdminDirectory(directory))
	require.NoError(t, err)
	h.userConfig = &tls.Config{RootCAs: h.adminConfig.RootCAs}
	user, err := controller.NewUser(testUser, testPassword, []byte("sixteen byte salt"))
	require.NoError(t, err)
	h.execute(controller.Command{PutUsers: &controller.PutUsers{Users: []controller.User{user}, Mode: controller.PutCreate}})
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Produce, TopicPrefix: testTopic}})
	return h
}

func (h *secureHarness) connectTLS(config *tls.Config) *client {
	conn, err := tls.Dial("tcp", h.address, config)
	require.NoError(h.t, err)
	return newClient(h.t, conn)
}

// logIn returns the error code that ended the exchange.
func (c *client) logIn(mechanism sasl.Mechanism, handshakeVersion int16) int16 {
	handshake := exchange[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: handshakeVersion, Mechanism: mechanism.Name()})
	requireCode(c.t, nil, handshake.ErrorCode)
	session, message, err := mechanism.Authenticate(context.Background(), "")
	require.NoError(c.t, err)
	for isDone := false; !isDone; {
		var reply []byte
		if handshakeVersion == 0 {
			_, err = c.Write(addSize(message))
			require.NoError(c.t, err)
			reply, err = c.ReadFrame()
			require.NoError(c.t, err)
		} else {
			response := exchange[*kmsg.SASLAuthenticateResponse](c, &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: message})
			if response.ErrorCode != 0 {
				return response.ErrorCode
			}
			reply = response.SASLAuthBytes
		}
		isDone, message, err = session.Challenge(reply)
		require.NoError(c.t, err)
	}
	return 0
}

func (h *secureHarness) connectAsUser() *client {
	c := h.connectTLS(h.userConfig)
	requireCode(h.t, nil, c.logIn(plain.Auth{User: testUser, Pass: testPassword}.AsMechanism(), 1))
	return c
}

func listMechanisms(password string) []sasl.Mechanism {
	credentials := scram.Auth{User: testUser, Pass: password}
	return []sasl.Mechanism{credentials.AsSha256Mechanism(), credentials.AsSha512Mechanism(), plain.Auth{User: testUser, Pass: password}.AsMechanism()}
}

func TestLoginWithEveryMechanism(t *testing.T) {
	h := startSecureHarness(t)
	h.node.setAppendHandler(func(request *node.AppendRequest) { request.Done(node.AppendResult{BaseOffset: int64(request.Owner)}) })
	for _, mechanism := range listMechanisms(testPassword) {
		for handshakeVersion := range int16(2) {
			c := h.connectTLS(h.userConfig)
			requireCode(t, nil, c.logIn(mechanism, handshakeVersion))
			result := c.produce(newProduce(11, testTopic, 0, buildBatch(100_000)))
			requireCode(t, nil, result.ErrorCode)
			require.NotZero(t, result.BaseOffset, "the append must carry its owner")
		}
	}
	for _, mechanism := range listMechanisms("wrong") {
		c := h.connectTLS(h.userConfig)
		requireCode(t, kerr.SaslAuthenticationFailed, c.logIn(mechanism, 1))
		c.requireClosed()
	}
}

func TestOnlyLoginRequestsAreServedBeforeLogin(t *testing.T) {
	h := startSecureHarness(t)
	for _, request := range append(listEmptyRequests(), newProduce(11, testTopic, 0, buildBatch(10))) {
		if key := kmsg.Key(request.Key()); key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
			c := h.connectTLS(h.userConfig)
			c.send(request)
			c.requireClosed()
			c.Close()
		}
	}
	require.Zero(t, h.node.countBatches(h.getGroup(0)))
}

func TestRightsAreDeniedByDefault(t *testing.T) {
	h := startSecureHarness(t)
	h.createTopic("secret", 1, nil)
	c := h.connectAsUser()
	require.Len(t, exchange[*kmsg.MetadataResponse](c, newMetadata(12)).Topics, 1)
	topicResource := kmsg.ConfigResourceTypeTopic
	for _, code := range []int16{
		c.produce(newProduce(11, "secret", 0, buildBatch(10))).ErrorCode,
		c.produce(newProduce(11, "missing", 0, buildBatch(10))).ErrorCode,
		c.fetch(h.newFetch(12, 0, 0)).ErrorCode,
		c.fetch(h.newFetch(16, 0, 0)).ErrorCode,
		exchange[*kmsg.MetadataResponse](c, newMetadata(12, "secret")).Topics[0].ErrorCode,
		exchange[*kmsg.CreateTopicsResponse](c, &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "events2"}}}).Topics[0].ErrorCode,
		exchange[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{testTopic}}).Topics[0].ErrorCode,
		exchange[*kmsg.CreatePartitionsResponse](c, &kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: testTopic, Count: 9}}}).Topics[0].ErrorCode,
		exchange[*kmsg.AlterConfigsResponse](c, &kmsg.AlterConfigsRequest{
			Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: topicResource, ResourceName: testTopic}},
		}).Resources[0].ErrorCode,
		exchange[*kmsg.IncrementalAlterConfigsResponse](c, &kmsg.IncrementalAlterConfigsRequest{
			Resources: []kmsg.IncrementalAlterConfigsRequestResource{{ResourceType: topicResource, ResourceName: testTopic}},
		}).Resources[0].ErrorCode,
		exchange[*kmsg.DescribeConfigsResponse](c, &kmsg.DescribeConfigsRequest{
			Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: topicResource, ResourceName: "secret"}},
		}).Resources[0].ErrorCode,
		exchange[*kmsg.DeleteRecordsResponse](c, &kmsg.DeleteRecordsRequest{
			Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}},
		}).Topics[0].Partitions[0].ErrorCode,
		exchange[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{
			Version: 1, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "secret", Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 1)}},
		}).Topics[0].Partitions[0].ErrorCode,
	} {
		requireCode(t, kerr.TopicAuthorizationFailed, code)
	}
	outsider := &consumer{client: c, generation: -1}
	for _, code := range []int16{outsider.join().ErrorCode, outsider.sendHeartbeat(), outsider.commit(1), outsider.leave(), outsider.deleteGroup()} {
		requireCode(t, kerr.GroupAuthorizationFailed, code)
	}

	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testGroup}})
	requireCode(t, kerr.TopicAuthorizationFailed, outsider.commit(1))
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testTopic}})
	requireCode(t, nil, c.fetch(h.newFetch(16, 0, 0)).ErrorCode)
}

func TestAdminCertificateNeedsNoSASL(t *testing.T) {
	h := startSecureHarness(t)
	c := h.connectTLS(h.adminConfig)
	requireCode(t, nil, c.produce(newProduce(11, testTopic, 0, buildBatch(3<<20))).ErrorCode)
	require.Len(t, c.fetch(h.newFetch(16, 0, 0)).RecordBatches, len(buildBatch(3<<20)))
}

func TestRevocationClosesConnections(t *testing.T) {
	h := startSecureHarness(t)
	c := h.connectAsUser()
	h.execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: testUser}})
	c.requireClosed()
}

func TestSilentClientsHoldNoHandshakeSlot(t *testing.T) {
	h := startSecureHarness(t)
	for range 2 * cap(h.server.cpuSlots) {
		h.connect()
	}
	requireCode(t, nil, h.connectAsUser().produce(newProduce(11, testTopic, 0, buildBatch(10))).ErrorCode)
}

func TestNoLoginUntilTheCatalogIsCurrent(t *testing.T) {
	h := startSecureHarness(t)
	h.node.isCatalogLoading.Store(true)
	_, err := tls.Dial("tcp", h.address, h.adminConfig)
	require.Error(t, err)
	h.node.isCatalogLoading.Store(false)
	h.connectAsUser()
}
