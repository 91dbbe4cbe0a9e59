package api

import (
	"context"
	"fmt"
	"net/http"

	"pacelog/internal/ids"
)

// HealthProbe asks whether a node can serve clients. It is sent first on the Kafka port, without TLS.
const HealthProbe = "HEALTH\n"

// FormatHealthAnswer returns the answer to HealthProbe. A node that cannot serve clients sends none.
func FormatHealthAnswer(id ids.Node) string { return fmt.Sprintf("pacelog node %d ok\n", id) }

// KafkaListener says where a node accepts Kafka connections.
type KafkaListener struct {
	Node              ids.Node `json:"node"`
	AdvertisedAddress string   `json:"advertised_address"`
	// Address is the bound one, with the host of the node's HTTP address in place of a wildcard. It is empty if the
	// node did not answer.
	Address           string `json:"address"`
	HasTrustedProxies bool   `json:"has_trusted_proxies"`
}

// KafkaListeners lists the listeners by node ID.
type KafkaListeners struct {
	Listeners []KafkaListener `json:"listeners"`
}

// ListKafkaListeners covers every node that is not decommissioned.
func (c *Client) ListKafkaListeners(ctx context.Context) (*KafkaListeners, error) {
	return call[KafkaListeners](ctx, c, http.MethodGet, "/cluster/kafka-listeners", nil)
}
