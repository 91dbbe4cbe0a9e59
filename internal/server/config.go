package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/kafka"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs"
)

// Defaults of Config.
const (
	DefaultKafkaAddress = "127.0.0.1:9092"
	DefaultPeerAddress  = "127.0.0.1:9380"
	DefaultHTTPAddress  = "127.0.0.1:9480"
)

// Config is what an operator sets. An empty advertised address means the bound address.
type Config struct {
	NodeID                 ids.Node
	Rack                   string
	DataDirectory          string
	OtherDataDirectories   []string
	AbandonedDirectories   []string // IDs
	AbandonsVolume         bool
	Seeds                  []string    // empty means this node alone
	Cluster                ids.Cluster // 0 permits any
	KafkaAddress           string
	PeerAddress            string
	HTTPAddress            string
	AdvertisedKafkaAddress string
	AdvertisedPeerAddress  string
	AdvertisedHTTPAddress  string
	// ExternalKafkaAddress, unless empty, is a second Kafka listener. Its clients get the other nodes' external addresses.
	ExternalKafkaAddress           string
	AdvertisedExternalKafkaAddress string
	// TrustedProxies may send a PROXY protocol header to the Kafka listeners.
	TrustedProxies []netip.Prefix
	// NotifiedLibraries are told when another node has gone silent.
	NotifiedLibraries []kafka.ClientLibrary
	// TLSDirectory holds the node's certificates. It turns on TLS and authentication on every listener.
	TLSDirectory string
	Tokens       auth.TokenConfig
	// AuditLogPath names the file of the audit log. If it is empty, the events go to the node's log.
	AuditLogPath string
	// IsInsecure permits listeners beyond loopback without TLS and authentication.
	IsInsecure bool
	// MemoryLimitBytes is the budget of the whole process; 0 means memory.DetectDefaultLimit.
	MemoryLimitBytes int64
}

// Dependencies is what the lab replaces. The zero value selects the operating system and the default
// designs.
type Dependencies struct {
	FS vfs.FS
	// Listen binds the Kafka, peer and HTTP addresses.
	Listen func(address string) (net.Listener, error)
	// Dial connects to a peer.
	Dial        func(ctx context.Context, address string) (net.Conn, error)
	Experiments node.Experiments
	Logger      *slog.Logger
	// NotifyAfterLogLines, if Logger queues its lines, is that queue's NotifyAfterQueuedLines.
	NotifyAfterLogLines func(notify func())
	// SyncLog, if Logger writes to a file, makes the lines durable that the file has taken.
	SyncLog func() error
	// Collectors are exported with the node's metrics.
	Collectors []prometheus.Collector
}

func (d *Dependencies) setDefaults() {
	if d.NotifyAfterLogLines == nil {
		d.NotifyAfterLogLines = func(notify func()) { notify() }
	}
	if d.SyncLog == nil {
		d.SyncLog = func() error { return nil }
	}
	if d.Listen == nil {
		d.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	if d.Dial == nil {
		d.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	d.Logger = cmp.Or(d.Logger, slog.Default())
}

// endpoint is one listener's settings.
type endpoint struct {
	flagName          string
	address           *string
	advertisedAddress *string
}

// getEndpoints returns the peer, Kafka, HTTP and optional external Kafka endpoints, in the order in which they are bound.
func (c *Config) getEndpoints() []endpoint {
	endpoints := []endpoint{
		{"peer-addr", &c.PeerAddress, &c.AdvertisedPeerAddress},
		{"kafka-addr", &c.KafkaAddress, &c.AdvertisedKafkaAddress},
		{"http-addr", &c.HTTPAddress, &c.AdvertisedHTTPAddress},
	}
	if c.ExternalKafkaAddress != "" {
		endpoints = append(endpoints, endpoint{"external-kafka-addr", &c.ExternalKafkaAddress, &c.AdvertisedExternalKafkaAddress})
	}
	return endpoints
}

// expandPorts replaces each port of the form BASE+id with the sum of BASE and the node ID. validate reports the others.
func (c *Config) expandPorts() error {
	for _, e := range c.getEndpoints() {
		for prefix, address := range map[string]*string{"": e.address, "advertise-": e.advertisedAddress} {
			baseAddress, hasSuffix := strings.CutSuffix(*address, "+id")
			host, basePort, err := splitAddress(baseAddress)
			if !hasSuffix || err != nil {
				continue
			}
			port := int(basePort) + int(c.NodeID)
			if port > math.MaxUint16 {
				return fmt.Errorf("--%s%s %q gives node %d the port %d; the maximum is %d", prefix, e.flagName, *address, c.NodeID, port, math.MaxUint16)
			}
			*address = net.JoinHostPort(host, strconv.Itoa(port))
		}
	}
	return nil
}

// ParseNotifiedLibraries converts names, or "none", to Config.NotifiedLibraries.
func ParseNotifiedLibraries(names []string) (libraries []kafka.ClientLibrary, err error) {
	for _, name := range names {
		switch library := kafka.ClientLibrary(name); library {
		case kafka.Librdkafka, kafka.Java, kafka.FranzGo:
			libraries = append(libraries, library)
		case "none":
		default:
			return nil, fmt.Errorf("--failure-notices %q is not librdkafka, java, franz-go or none", name)
		}
	}
	return libraries, nil
}

// validate names settings by their flags.
func (c *Config) validate() error {
	switch {
	case c.NodeID < 0 || c.NodeID > ids.MaxNode:
		return fmt.Errorf("--node-id %d is not between 0 and %d", c.NodeID, ids.MaxNode)
	case controller.CheckRackName(c.Rack) != nil:
		return fmt.Errorf("--rack %+q %w", c.Rack, controller.CheckRackName(c.Rack))
	case c.MemoryLimitBytes < memory.MinLimitBytes:
		return fmt.Errorf("--memory-limit is %d bytes; the minimum is %dMiB", c.MemoryLimitBytes, memory.MinLimitBytes>>20)
	case c.IsInsecure && c.TLSDirectory != "":
		return errors.New("--insecure and --tls-dir exclude each other")
	case c.AdvertisedExternalKafkaAddress != "" && c.ExternalKafkaAddress == "":
		return errors.New("--advertise-external-kafka-addr needs --external-kafka-addr")
	case getPort(c.ExternalKafkaAddress) != 0 && getPort(c.ExternalKafkaAddress) == getPort(c.KafkaAddress):
		return fmt.Errorf("--external-kafka-addr %s needs another port than --kafka-addr", c.ExternalKafkaAddress)
	}
	for _, seed := range c.Seeds {
		if err := validateDialAddress(seed); err != nil {
			return fmt.Errorf("--seeds %q %w", seed, err)
		}
	}
	for _, e := range c.getEndpoints() {
		if err := e.validate(c.IsInsecure || c.TLSDirectory != ""); err != nil {
			return err
		}
	}
	return nil
}

func (e endpoint) validate(mayLeaveLoopback bool) error {
	host, _, err := splitAddress(*e.address)
	switch {
	case err != nil:
		return fmt.Errorf("--%s %q %w", e.flagName, *e.address, err)
	case !isLoopback(host) && !mayLeaveLoopback:
		return fmt.Errorf("--%s %s is not a loopback address; set --tls-dir (see 'pacelog cert create'), or --insecure to serve without TLS and authentication", e.flagName, *e.address)
	case *e.advertisedAddress != "":
		if err := validateDialAddress(*e.advertisedAddress); err != nil {
			return fmt.Errorf("--advertise-%s %q %w", e.flagName, *e.advertisedAddress, err)
		}
	case isWildcard(host):
		return fmt.Errorf("--%s %s binds every interface; set --advertise-%[1]s to the HOST:PORT that others connect to", e.flagName, *e.address)
	}
	return nil
}

func validateDialAddress(address string) error {
	host, port, err := splitAddress(address)
	if err == nil && (isWildcard(host) || port == 0) {
		return errors.New("is not an address that others can connect to")
	}
	return err
}

func splitAddress(address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	if err != nil {
		return "", 0, errors.New("is not of the form HOST:PORT")
	}
	return host, port, nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func isWildcard(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || err == nil && address.IsUnspecified()
}
