// Package server runs one node as a process: it locks the data directory, binds the listeners, and
// connects the node to its Kafka, HTTP and peer front ends.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/admin"
	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/httpapi"
	"pacelog/internal/kafka"
	"pacelog/internal/loop"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/node/datadir"
	"pacelog/internal/quota"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const (
	resignTimeout = 5 * time.Second
	// A node that has resigned tells clients the new leaders until none has asked for redirectQuietPeriod, but at
	// most until departureTimeout after the signal.
	redirectQuietPeriod = 500 * time.Millisecond
	departureTimeout    = 8500 * time.Millisecond
	// stopTimeout ends the process even if the disk hangs. Everything acknowledged is already durable.
	stopTimeout = 20 * time.Second
)

type server struct {
	directories  *lockedDirectories
	config       Config
	dependencies Dependencies
	certificates *auth.Certificates  // nil without TLS
	tokens       *auth.TokenVerifier // nil without an issuer
	auditLog     *audit.Log
}

// Run serves until ctx is done, then transfers leadership away and returns nil. It sets the process's
// garbage collection limits.
func Run(ctx context.Context, config Config, dependencies Dependencies) error {
	dependencies.setDefaults()
	if config.MemoryLimitBytes == 0 {
		var err error
		if config.MemoryLimitBytes, err = memory.DetectDefaultLimit(1); err != nil {
			dependencies.Logger.Warn("cannot derive the default of --memory-limit; set it", "limit_bytes", config.MemoryLimitBytes, "error", err)
		}
	}
	if err := config.expandPorts(); err != nil {
		return err
	}
	if err := config.validate(); err != nil {
		return err
	}
	s := &server{config: config, dependencies: dependencies}
	if config.TLSDirectory != "" {
		var err error
		if s.certificates, err = auth.LoadCertificates(config.TLSDirectory, dependencies.Logger); err != nil {
			return fmt.Errorf("--tls-dir: %w", err)
		}
	}
	if err := s.loadTokenVerifier(); err != nil {
		return err
	}
	locked, err := lockDataDirectories(&s.config)
	if err != nil {
		return err
	}
	defer locked.unlock()
	s.directories, s.dependencies.FS = locked, cmp.Or(dependencies.FS, locked.files)
	closeAuditLog, err := s.openAuditLog()
	if err != nil {
		return err
	}
	defer closeAuditLog()
	configureRuntime(config.MemoryLimitBytes)
	for {
		err := s.runNode(ctx)
		if errors.Is(err, datadir.ErrNoSpaceForWAL) {
			dependencies.Logger.Error("waiting for free space in the data directory", "cause", err)
			s.waitForSpace(ctx)
		} else if !errors.Is(err, node.ErrRestart) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		dependencies.Logger.Warn("reopening the node", "cause", err)
	}
}

// runNode opens the node and serves until ctx is done or something fails.
func (s *server) runNode(ctx context.Context) error {
	// Binding first reports a port in use at once, and makes clients wait for recovery instead of failing.
	listeners, err := s.bindListeners()
	if err != nil {
		return err
	}
	defer listeners.close()
	config, logger := &s.config, s.dependencies.Logger

	eventLoop, err := loop.NewRealtime()
	if err != nil {
		return err
	}
	network := s.newNetwork(listeners.peer, eventLoop)
	seeds := config.Seeds
	if len(seeds) == 0 {
		seeds = []string{config.AdvertisedPeerAddress}
	}
	wait := damageWait{logger: logger, isSoleNode: len(seeds) == 1 && seeds[0] == config.AdvertisedPeerAddress}
	n, err := node.Open(node.Config{
		ID: config.NodeID, Rack: config.Rack, DataDirectory: config.DataDirectory, Seeds: seeds, Cluster: config.Cluster,
		OtherDataDirectories: config.OtherDataDirectories, AbandonedDirectories: config.AbandonedDirectories,
		FileSystemIDs: s.directories.fileSystemIDs, Mounts: s.directories.mounts, AbandonsVolume: config.AbandonsVolume,
		PeerAddress: config.AdvertisedPeerAddress, KafkaAddress: config.AdvertisedKafkaAddress, HTTPAddress: config.AdvertisedHTTPAddress,
		MemoryLimitBytes: config.MemoryLimitBytes, Version: version.Get(), Experiments: s.dependencies.Experiments,
		MemorySharePerReplica: computeMemorySharePerReplica(config.MemoryLimitBytes),
		HasAuthentication:     s.certificates != nil, ExternalKafkaAddress: config.AdvertisedExternalKafkaAddress,
		WaitBeforeReread: func(cause error) (bool, error) { return wait.waitBeforeReread(ctx, cause) },
	}, node.Environment{
		Loop: eventLoop, FS: s.dependencies.FS, Network: network, Logger: logger,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	if err != nil {
		network.Close()
		eventLoop.Close()
		if errors.Is(err, errStoppedBeforeReread) {
			return nil
		}
		return err
	}
	network.WatchForeignNodes(n.NoteForeignNode)
	network.WatchDuplicateNodes(n.NoteDuplicateNode)
	kafkaServer, frontEndErrs, closeFrontEnds := s.startFrontEnds(n, eventLoop, listeners)
	logger.Info("serving", "node", config.NodeID, "rack", config.Rack, "version", version.Get(), "tls", s.certificates != nil,
		"memory_limit_bytes", config.MemoryLimitBytes, "kafka", config.AdvertisedKafkaAddress, "peer", config.AdvertisedPeerAddress, "http", config.AdvertisedHTTPAddress)

	select {
	case <-ctx.Done():
		s.resign(n, kafkaServer)
	case err = <-frontEndErrs:
		s.resign(n, kafkaServer)
	case <-n.WatchFailure():
		err = n.Err()
	}

	stopped := make(chan error, 1)
	go func() {
		stopErr, _ := node.Await(context.Background(), n.Stop)
		closeFrontEnds()
		network.Close()
		eventLoop.Close()
		stopped <- stopErr
	}()
	select {
	case stopErr := <-stopped:
		logger.Info("stopped")
		return cmp.Or(err, stopErr)
	case <-time.After(stopTimeout):
		// The cause is not wrapped: files that are still open must not be opened again.
		return fmt.Errorf("the node did not close its files within %s; is the disk stalled? (stopping for: %s)", stopTimeout, cmp.Or(err, context.Cause(ctx)).Error())
	}
}

func (s *server) resign(n *node.Node, kafkaServer *kafka.Server) {
	s.dependencies.Logger.Info("stopping; transferring leadership")
	ctx, cancel := context.WithTimeout(context.Background(), departureTimeout)
	defer cancel()
	resignErr, err := node.Await(ctx, func(done func(error)) { n.Resign(resignTimeout, done) })
	if err = cmp.Or(resignErr, err); err != nil {
		s.dependencies.Logger.Warn("some groups will elect a leader without a transfer", "cause", err)
	}
	if len(n.GetCatalog().Nodes) > 1 {
		kafkaServer.WaitForRedirects(ctx, redirectQuietPeriod)
		handOverDrops(n, kafkaServer)
	}
}

func (s *server) newNetwork(listener net.Listener, eventLoop *loop.Realtime) *transport.TCP {
	config := transport.TCPConfig{
		NodeID: s.config.NodeID, AdvertisedAddress: s.config.AdvertisedPeerAddress,
		Listener: listener, Dial: s.dependencies.Dial, Loop: eventLoop, Logger: s.dependencies.Logger,
	}
	if s.certificates != nil {
		config.TLS = s.certificates.GetPeerConfig()
	}
	return transport.NewTCP(config)
}

// startFrontEnds serves Kafka and HTTP until closeAll. A listener that fails reports to errs.
func (s *server) startFrontEnds(n *node.Node, eventLoop *loop.Realtime, listeners *listeners) (_ *kafka.Server, errs <-chan error, closeAll func()) {
	ctx, cancel := context.WithCancel(context.Background())
	logger, memoryLimitBytes := s.dependencies.Logger, s.config.MemoryLimitBytes
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.dependencies.Collectors...)
	clientView := node.ClientView{Node: n}
	budgets := memory.NewClientBudgets(memoryLimitBytes)
	budgets.EnforceCeiling(ctx)
	registerBudgetMetrics(registry, budgets)
	registerLoopMetrics(registry, eventLoop)
	go budgets.Appends.WatchShortage(ctx, func(err error) {
		n.RecordFrontEndFailure(fmt.Errorf("the part of --memory-limit for incoming appends is in use: %w", err))
	})
	kafkaConfig := kafka.Config{Node: clientView, Peers: clientView, Loop: eventLoop, Logger: logger, Registerer: registry, Memory: budgets}
	kafkaConfig.TrustedProxies, kafkaConfig.NotifiedLibraries = s.config.TrustedProxies, s.config.NotifiedLibraries
	kafkaConfig.ExternalPort = getPort(s.config.ExternalKafkaAddress)
	httpConfig := httpapi.Config{
		Node: clientView, Logger: logger, Certificates: s.certificates, Collectors: []prometheus.Collector{registry},
		AllowedHosts: []string{getHost(s.config.HTTPAddress), getHost(s.config.AdvertisedHTTPAddress)},
		Memory:       budgets,
	}
	httpConfig.Limits.KeyIndexBytes = memoryLimitBytes / 16
	var kafkaServer *kafka.Server
	var httpServer *httpapi.Server
	descriptorLimit := getDescriptorLimit()
	limits := computeConnectionLimits(memoryLimitBytes, descriptorLimit, s.certificates != nil)
	kafkaConfig.Limits.GetDescriptorShare = func() int { return computeDescriptorShare(descriptorLimit, httpServer.GetConnectionCount()) }
	httpConfig.Limits.GetDescriptorShare = func() int { return computeDescriptorShare(descriptorLimit, kafkaServer.GetConnectionCount()) }
	kafkaConfig.Limits.MaxConnections, httpConfig.Limits.MaxConnections = limits.kafkaCount, limits.httpCount
	if s.certificates != nil {
		authenticator := s.startAuthenticator(ctx, n)
		kafkaConfig.TLS = s.certificates.GetServerConfig()
		kafkaConfig.Authenticator, httpConfig.Authenticator = authenticator, authenticator
	}
	quotas := quota.NewLimiter(n.GetCatalog, logger)
	kafkaConfig.Quotas, httpConfig.Quotas = quotas, quotas
	kafkaConfig.Audit, httpConfig.Audit = s.auditLog, s.auditLog
	kafkaServer = kafka.NewServer(kafkaConfig)
	s.acceptDrops(n, kafkaServer)
	adminService := admin.New(n, kafkaServer)
	adminService.SetAuditLog(s.auditLog)
	adminService.SetCredentialSources(s.certificates, s.tokens)
	if s.tokens != nil {
		go s.tokens.FollowPeers(ctx, adminService.ListPeerTokenKeys)
	}
	kafkaServer.SetClusterAdmin(adminService)
	go watchStorage(ctx, s.config.listDataDirectories(), logger, adminService.SetStorageWarnings)
	adminService.PublishKafkaListener(s.config.describeKafkaListener())
	httpConfig.Admin, httpConfig.ListConsumerGroups = adminService, adminService.ListLocalConsumerGroups
	httpServer = httpapi.New(httpConfig)

	failures := make(chan error, 3)
	serve := func(run func(net.Listener) error, listener net.Listener) {
		if err := run(listener); err != nil {
			failures <- fmt.Errorf("serve %s: %w", listener.Addr(), err)
		}
	}
	go serve(kafkaServer.Serve, listeners.kafka)
	go serve(httpServer.Serve, listeners.http)
	if listeners.externalKafka != nil {
		go serve(kafkaServer.Serve, listeners.externalKafka)
	}
	return kafkaServer, failures, func() {
		kafkaServer.Close()
		httpServer.Close()
		cancel()
	}
}
