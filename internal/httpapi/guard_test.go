package httpapi

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

func TestWebPagesCannotDriveTheAPI(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{AllowedHosts: []string{"node1.test"}})
	for _, path := range []string{appendPath, "/v1/admin/topics"} {
		server.sendPost(path, "v", "Origin", "http://page.test").requireError(errCrossOrigin, "page.test")
		server.sendPost(path, "v", "Origin", "null").requireError(errCrossOrigin, "null")
		server.sendPost(path, "v", "Origin", "http://127.0.0.1:1").requireError(errCrossOrigin, "127.0.0.1:1")
		// After DNS rebinding, the request is same-origin.
		server.sendPost(path, "v", "Host", "page.test:80", "Origin", "http://page.test:80", "Sec-Fetch-Site", "same-origin").
			requireError(errForbiddenHost, "page.test")
	}
	server.sendGet(readPath, "Host", "localhost.page.test").requireError(errForbiddenHost, "localhost.page.test")
	server.sendGet("/debug/pprof/profile", "Sec-Fetch-Site", "cross-site").requireError(errCrossOrigin, "cross-site")
	server.sendGet(tailPath, "Sec-Fetch-Site", "same-site").requireError(errCrossOrigin, "same-site")
	require.Empty(t, cluster.appendRequests)

	for _, host := range []string{"localhost:8080", "[::1]:8080", "NODE1.test"} {
		server.sendPost(appendPath, "v", "Host", host, "Origin", "http://"+host, "Sec-Fetch-Site", "same-origin").requireOK()
	}
	link := server.sendGet("/", "Sec-Fetch-Site", "cross-site")
	require.Contains(t, link.requireOK(), "<title>pacelog</title>")
	require.Contains(t, link.header.Get("Content-Security-Policy"), "frame-ancestors 'none'")
}

func startSecuredServer(t *testing.T) (*fakeCluster, testServer) {
	cluster := newFakeCluster(t)
	for user, right := range map[string]auth.Right{"writer": auth.Produce, "reader": auth.Consume} {
		cluster.PutUser(user, "secret")
		cluster.AddACL(user, right, "ev")
	}
	return cluster, cluster.startServer(1, Config{Authenticator: cluster.StartAuthenticator()})
}

func TestRoutesNeedTheirRights(t *testing.T) {
	cluster, server := startSecuredServer(t)
	cluster.PutUser("operator", "secret")
	cluster.AddACL("operator", auth.Admin, "")
	writer, reader, operator := server.withLogin("writer", "secret"), server.withLogin("reader", "secret"), server.withLogin("operator", "secret")

	server.sendGet("/healthz").requireOK()
	for _, path := range []string{readPath, tailPath, "/v1/topics/events", "/v1/topics/events/producers/p", "/metrics", "/v1/admin/nodes", "/debug/pprof/heap", "/"} {
		response := server.sendGet(path)
		response.requireError(errUnauthenticated, "basic")
		require.Contains(t, response.header.Get("WWW-Authenticate"), "Basic")
		server.withLogin("operator", "wrong").sendGet(path).requireError(errUnauthenticated, "wrong password")
	}
	writer.sendPost(appendPath, "v").requireOK()
	require.NotZero(t, cluster.appendRequests[0].Owner)
	reader.sendGet(readPath).requireOK()
	reader.sendPost(appendPath, "v").requireError(errForbidden, "produce right")
	reader.sendPost(batchPath, "v").requireError(errForbidden, "produce right")
	reader.sendGet("/v1/topics/events/producers/p").requireError(errForbidden, "produce right")
	writer.sendGet(readPath).requireError(errForbidden, "consume right")
	writer.sendGet(tailPath).requireError(errForbidden, "consume right")
	for _, topic := range []string{"fleet", "missing"} {
		writer.sendGet("/v1/topics/"+topic).requireError(errForbidden, "no right")
		writer.sendPost("/v1/topics/"+topic+"/records", "v").requireError(errForbidden, "produce right")
	}
	for _, path := range []string{"/debug/pprof/heap", "/debug/pprof/trace?seconds=0.01", "/", "/dashboard/main.js"} {
		writer.sendGet(path).requireError(errForbidden, "admin right")
		operator.sendGet(path).requireOK()
	}
	require.Equal(t, "writer", decodeResponse[string](writer.sendGet("/v1/admin/nodes")))
}

func TestRevocationClosesAnIdleConnection(t *testing.T) {
	cluster, server := startSecuredServer(t)
	socket := server.openSocket("GET " + readPath + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic cmVhZGVyOnNlY3JldA==\r\n\r\n")
	reader := bufio.NewReader(socket)
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	readResponse(t, response).requireOK()

	cluster.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "reader"}})
	_, err = reader.ReadByte()
	require.Equal(t, io.EOF, err)
}

func TestTailEndsWhenItsRightIsRemoved(t *testing.T) {
	cluster, server := startSecuredServer(t)
	stream := server.withLogin("reader", "secret").openTail("")
	stream.requireEvent("event: position")
	cluster.Execute(controller.Command{RemoveACL: &controller.ACL{User: "reader", Right: auth.Consume, TopicPrefix: "ev"}})
	server.withLogin("writer", "secret").sendPost(appendPath, "v").requireOK()
	stream.requireEvent(`^event: failure\ndata: \{"code":"forbidden"`)
}

func TestOldCatalogAdmitsOnlyDiagnosisAndRecovery(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.PutUser("operator", "secret")
	cluster.AddACL("operator", auth.Admin, "")
	server := cluster.startServer(1, Config{Authenticator: cluster.StartAuthenticator()}).withLogin("operator", "secret")
	cluster.isCatalogOld.Store(true)
	for _, isMetadataDown := range []bool{false, true} {
		cluster.isMetadataDown.Store(isMetadataDown)
		for line, admitsCertificate := range map[string]bool{
			"POST /v1/admin/cluster/init":                    true,
			"GET /metrics":                                   isMetadataDown,
			"GET /v1/admin/cluster/status":                   isMetadataDown,
			"POST /v1/admin/groups/metadata/recover":         isMetadataDown,
			"POST /v1/admin/groups/metadata/transfer-leader": false,
			"POST /v1/admin/users":                           false,
			"POST /v1/topics/events/records":                 false,
			"GET /v1/topics/events/partitions/0/records":     false,
			"GET /v1/topics/events":                          false,
			"GET /v1/admin/users":                            false,
			"GET /v1/admin/backup/catalog":                   false,
		} {
			method, path, _ := strings.Cut(line, " ")
			request := httptest.NewRequest(method, path, nil)
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}
			expected := errUnavailable
			if admitsCertificate {
				expected = errUnauthenticated // The request reaches the check of its certificate, which is unverified.
			}
			_, failure := server.authenticateRequest(request)
			require.Equal(t, expected, failure.kind, line)
			if method == http.MethodGet { // No password is admitted.
				server.sendGet(path).requireError(errUnavailable, "revocations")
			} else {
				server.sendPost(path, "").requireError(errUnavailable, "revocations")
			}
		}
	}
}
