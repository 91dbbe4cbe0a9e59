package cli

import (
	"cmp"
	_ "embed"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"text/template"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

//go:embed haproxy.cfg.tmpl
var haproxyTemplate string

// proxyHostPattern excludes every character that has a meaning in HAProxy's configuration.
var proxyHostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]+$`)

type proxyPlan struct {
	ThreadCount uint8        `json:"thread_count"`
	HealthProbe string       `json:"health_probe"`
	Routes      []proxyRoute `json:"routes"`
}

// proxyRoute connects one node's advertised Kafka address to its listener.
type proxyRoute struct {
	Node             ids.Node `json:"node"`
	BindAddress      string   `json:"bind_address"`
	BackendAddress   string   `json:"backend_address"`
	SendsProxyHeader bool     `json:"sends_proxy_header"`
	HealthAnswer     string   `json:"health_answer"`
}

func newProxyConfigCommand() *cobra.Command {
	var bindHost string
	var backends []string
	var threadCount uint8
	command := newAdminCommand(&cobra.Command{
		Use:   "proxy-config",
		Short: "Print an HAProxy configuration that moves Kafka clients off a failed node",
		Long: `Print an HAProxy configuration with one listener per node. It closes the connections of a node that
is silent, stalled or isolated, so that clients do not wait for their own timeouts.

Each node's --advertise-kafka-addr must be its own port of the proxy. Nodes with --trusted-proxies
also receive each client's address. Run the command again after adding a node.`,
		Example: `  pacelog cluster proxy-config > /etc/haproxy/haproxy.cfg
  pacelog cluster proxy-config --bind 0.0.0.0 --backend 3=node3.example.com:9092`,
	}, func(s *session, _ []string) error {
		list, err := s.client.ListKafkaListeners(s.ctx)
		if err != nil {
			return err
		}
		plan, err := planProxy(list.Listeners, bindHost, backends)
		if err != nil {
			return err
		}
		plan.ThreadCount = threadCount
		return s.print(plan, plan.renderHAProxyConfig)
	})
	command.Flags().StringVar(&bindHost, "bind", "", "`host` that the proxy binds (default: that of each advertised address)")
	command.Flags().StringSliceVar(&backends, "backend", nil,
		"`NODE=HOST:PORT` at which the proxy reaches a node that is down or behind NAT (default: its --kafka-addr)")
	command.Flags().Uint8Var(&threadCount, "threads", 0, "`number` of HAProxy threads (default: one per core)")
	return command
}

func (p *proxyPlan) renderHAProxyConfig(w io.Writer) {
	_ = template.Must(template.New("haproxy").Parse(haproxyTemplate)).Execute(w, p) // w is a buffer
}

func planProxy(listeners []api.KafkaListener, bindHost string, backendFlags []string) (*proxyPlan, error) {
	backends, err := parseAssignments(backendFlags)
	if err != nil {
		return nil, fmt.Errorf("--backend: %w", err)
	}
	for id := range backends {
		if !slices.ContainsFunc(listeners, func(l api.KafkaListener) bool { return fmt.Sprint(l.Node) == id }) {
			return nil, fmt.Errorf("--backend: node %q is not in the cluster", id)
		}
	}
	// A node that is down is assumed to be configured like the others.
	allTrustProxies := !slices.ContainsFunc(listeners, func(l api.KafkaListener) bool { return l.Address != "" && !l.HasTrustedProxies })
	plan := &proxyPlan{HealthProbe: api.HealthProbe}
	for _, listener := range listeners {
		host, port, _ := net.SplitHostPort(listener.AdvertisedAddress) // addRoute validates the result
		err := plan.addRoute(listener.AdvertisedAddress, proxyRoute{
			Node:             listener.Node,
			BindAddress:      net.JoinHostPort(cmp.Or(bindHost, host), port),
			BackendAddress:   cmp.Or(backends[fmt.Sprint(listener.Node)], listener.Address),
			SendsProxyHeader: listener.HasTrustedProxies || allTrustProxies,
			HealthAnswer:     api.FormatHealthAnswer(listener.Node),
		})
		if err != nil {
			return nil, err
		}
	}
	return plan, nil
}

func (p *proxyPlan) addRoute(advertisedAddress string, route proxyRoute) error {
	switch route.BackendAddress {
	case "":
		return fmt.Errorf("node %d did not answer; give its --kafka-addr with --backend %[1]d=HOST:PORT", route.Node)
	case advertisedAddress:
		return fmt.Errorf("node %d advertises its own listener %q, so clients would bypass the proxy; "+
			"restart it with --advertise-kafka-addr set to a port of the proxy", route.Node, advertisedAddress)
	}
	for _, address := range []string{route.BindAddress, route.BackendAddress} {
		host, portText, _ := net.SplitHostPort(address) // both are empty after an error
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || !proxyHostPattern.MatchString(host) {
			return fmt.Errorf("address %q of node %d is not of the form HOST:PORT", address, route.Node)
		}
	}
	for _, other := range p.Routes {
		if other.BindAddress == route.BindAddress {
			return fmt.Errorf("nodes %d and %d both need the proxy address %s; give each its own port in --advertise-kafka-addr",
				other.Node, route.Node, route.BindAddress)
		}
	}
	p.Routes = append(p.Routes, route)
	return nil
}
