package cli

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	ThreadCount   uint8        `json:"thread_count"`
	HealthProbe   string       `json:"health_probe"`
	HealthAddress string       `json:"health_address,omitempty"`
	ResolvesNames bool         `json:"resolves_names,omitempty"`
	Routes        []proxyRoute `json:"routes"`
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
	var (
		bindHost, outputPath       string
		backends                   []string
		threadCount                uint8
		basePort, healthPort       uint16
		resolvesNames, sendsHeader bool
	)
	command := newAdminCommand(&cobra.Command{
		Use:   "proxy-config",
		Short: "Print an HAProxy configuration that moves Kafka clients off a failed node",
		Long: `Print an HAProxy configuration with one listener per node. It closes the connections of a node that
is silent, stalled or isolated, so that clients do not wait for their own timeouts.

Each node's --advertise-kafka-addr must be its own port of the proxy. Nodes with --trusted-proxies
also receive each client's address. Run the command again after adding a node.

With --base-port it asks no node, and routes that port plus the node ID to each --backend.
Use that before a cluster runs, and for the listeners of --external-kafka-addr.`,
		Example: `  pacelog cluster proxy-config > /etc/haproxy/haproxy.cfg
  pacelog cluster proxy-config --bind 0.0.0.0 --backend 3=node3.example.com:9092
  pacelog cluster proxy-config --base-port 19000 --backend 1=node1.example.com:9092,2=node2.example.com:9092`,
	}, func(s *session, _ []string) (err error) {
		var list *api.KafkaListeners
		localHost := cmp.Or(bindHost, "127.0.0.1")
		switch {
		case basePort != 0:
			list, err = listBackendListeners(backends, localHost, basePort, sendsHeader)
		case sendsHeader:
			err = errors.New("--send-proxy needs --base-port; without it, each node's --trusted-proxies decides")
		default:
			list, err = s.client.ListKafkaListeners(s.ctx)
		}
		if err != nil {
			return err
		}
		plan, err := planProxy(list.Listeners, bindHost, backends)
		if err != nil {
			return err
		}
		plan.ThreadCount, plan.ResolvesNames = threadCount, resolvesNames
		if healthPort != 0 {
			plan.HealthAddress = net.JoinHostPort(localHost, fmt.Sprint(healthPort))
			if index := slices.IndexFunc(plan.Routes, func(r proxyRoute) bool { return r.BindAddress == plan.HealthAddress }); index >= 0 {
				return fmt.Errorf("--health-port %d is the port of node %d", healthPort, plan.Routes[index].Node)
			}
		}
		if outputPath == "" {
			return s.print(plan, plan.renderHAProxyConfig)
		}
		var config bytes.Buffer
		plan.renderHAProxyConfig(&config)
		return os.WriteFile(outputPath, config.Bytes(), 0o644) //nolint:gosec // It has no secret, and HAProxy runs as another user.
	})
	command.Flags().Uint16Var(&basePort, "base-port", 0, "`port` of node 0 on the proxy; the nodes advertise it as PORT+id")
	command.Flags().BoolVar(&sendsHeader, "send-proxy", false, "with --base-port, send each client's address to nodes that have --trusted-proxies")
	command.Flags().BoolVar(&resolvesNames, "resolve-dns", false, "follow changes of the nodes' addresses in DNS, as containers need")
	command.Flags().Uint16Var(&healthPort, "health-port", 0, "`port` on which the proxy itself answers GET /healthz")
	command.Flags().StringVar(&outputPath, "file", "", "`file` to write instead of standard output")
	command.Flags().StringVar(&bindHost, "bind", "", "`host` that the proxy binds (default: that of each advertised address, or 127.0.0.1 with --base-port)")
	command.Flags().StringSliceVar(&backends, "backend", nil,
		"`NODE=HOST:PORT` at which the proxy reaches a node that is down or behind NAT (default: its --kafka-addr)")
	command.Flags().Uint8Var(&threadCount, "threads", 0, "`number` of HAProxy threads (default: one per core)")
	return command
}

// listBackendListeners returns what the nodes of backendFlags would answer if they advertised host:basePort+id.
func listBackendListeners(backendFlags []string, host string, basePort uint16, hasTrustedProxies bool) (*api.KafkaListeners, error) {
	if len(backendFlags) == 0 {
		return nil, errors.New("--base-port needs a --backend NODE=HOST:PORT for each node")
	}
	list := &api.KafkaListeners{}
	for _, backend := range backendFlags {
		idText, address, _ := strings.Cut(backend, "=")
		id, err := parseNodeID(idText)
		if err != nil || idText != fmt.Sprint(id) || address == "" {
			return nil, fmt.Errorf("--backend %q does not have the form NODE=HOST:PORT", backend)
		}
		list.Listeners = append(list.Listeners, api.KafkaListener{
			Node: id, Address: address, HasTrustedProxies: hasTrustedProxies,
			AdvertisedAddress: net.JoinHostPort(host, strconv.Itoa(int(basePort)+int(id))),
		})
	}
	return list, nil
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
