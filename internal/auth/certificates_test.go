package auth_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

var twoNodes = auth.CertificateRequest{Nodes: map[ids.Node][]string{1: {"one.test", "127.0.0.1"}, 2: {"two.test"}}}

func createCertificates(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, auth.CreateCertificates(directory, twoNodes))
	return directory
}

func loadNode(t *testing.T, directory string, id ids.Node) *auth.Certificates {
	certificates, err := auth.LoadCertificates(auth.GetNodeDirectory(directory, id), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return certificates
}

func loadClient(t *testing.T, directory, serverName string) *tls.Config {
	config, err := auth.LoadClientConfig(directory)
	require.NoError(t, err)
	config.ServerName = serverName
	return config
}

// runHandshake returns the states of the server and of the client.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (serverState, clientState tls.ConnectionState, err error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	server, client := accepted.(*tls.Conn), tls.Client(socket, clientConfig)
	serverErrors := make(chan error)
	go func() { serverErrors <- server.Handshake() }()
	err = errors.Join(client.Handshake(), <-serverErrors)
	return server.ConnectionState(), client.ConnectionState(), err
}

func TestPeersNeedNodeCertificatesOfOneAuthority(t *testing.T) {
	directory := createCertificates(t)
	peer := loadNode(t, directory, 1).GetPeerConfig()
	_, _, err := runHandshake(t, peer, loadNode(t, directory, 2).GetPeerConfig())
	require.NoError(t, err)

	// The other end accepts anything, so that only this end's check can fail the handshake.
	foreign := loadNode(t, createCertificates(t), 2).GetPeerConfig()
	foreign.VerifyConnection = nil
	_, _, err = runHandshake(t, peer, foreign)
	require.ErrorContains(t, err, "is not valid in this cluster")
	_, _, err = runHandshake(t, foreign, peer)
	require.ErrorContains(t, err, "is not valid in this cluster")

	_, _, err = runHandshake(t, peer, loadClient(t, auth.GetAdminDirectory(directory), "one.test"))
	require.ErrorContains(t, err, "is not a node certificate")
	_, _, err = runHandshake(t, peer, loadClient(t, directory, "one.test"))
	require.ErrorContains(t, err, "didn't provide a certificate")
}

func TestOnlyTheAdminCertificateIsAnOperator(t *testing.T) {
	directory := createCertificates(t)
	server := loadNode(t, directory, 1).GetServerConfig()
	authenticator := auth.NewAuthenticator(controller.NewCatalog)
	getPrincipal := func(client *tls.Config) *auth.Principal {
		state, _, err := runHandshake(t, server, client)
		require.NoError(t, err)
		return authenticator.GetCertificatePrincipal(&state)
	}
	require.True(t, getPrincipal(loadClient(t, auth.GetAdminDirectory(directory), "127.0.0.1")).IsOperator())
	require.Nil(t, getPrincipal(loadClient(t, directory, "one.test")))
	require.Nil(t, getPrincipal(loadClient(t, auth.GetNodeDirectory(directory, 2), "one.test")))

	foreignAdmin := loadClient(t, auth.GetAdminDirectory(createCertificates(t)), "one.test").Certificates[0]
	client := loadClient(t, directory, "one.test")
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreignAdmin, nil }
	_, _, err := runHandshake(t, server, client)
	require.ErrorContains(t, err, "unknown authority")
}

func TestCertificatesReloadAndSurviveABrokenFile(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, auth.CreateCertificates(directory, twoNodes))
		certificates := loadNode(t, directory, 1)
		firstExpiry := certificates.GetExpiry()

		require.NoError(t, os.WriteFile(filepath.Join(auth.GetNodeDirectory(directory, 1), "tls.key"), []byte("partial"), 0o600))
		time.Sleep(time.Hour)
		require.Equal(t, firstExpiry, certificates.GetExpiry())

		authorityBefore := loadClient(t, directory, "").RootCAs
		require.NoError(t, auth.CreateCertificates(directory, twoNodes))
		require.True(t, authorityBefore.Equal(loadClient(t, directory, "").RootCAs))
		time.Sleep(time.Second)
		require.Equal(t, firstExpiry.Add(time.Hour), certificates.GetExpiry())
	})
}

func TestCertificateErrorsNameTheCause(t *testing.T) {
	directory := createCertificates(t)
	for _, path := range []string{"ca.key", "admin/tls.key", "node-1/tls.key"} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode(), path)
	}
	_, err := auth.LoadCertificates(auth.GetAdminDirectory(directory), slog.Default())
	require.ErrorContains(t, err, "is not a node certificate")
	err = auth.CreateCertificates(directory, auth.CertificateRequest{Nodes: map[ids.Node][]string{3: {"three.test:9092"}}})
	require.ErrorContains(t, err, `host "three.test:9092" of node 3`)

	require.NoError(t, os.Remove(filepath.Join(directory, "ca.key")))
	require.ErrorContains(t, auth.CreateCertificates(directory, twoNodes), "ca.key", "an existing authority is never replaced")
}
