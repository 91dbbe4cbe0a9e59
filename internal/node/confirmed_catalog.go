package node

import (
	"context"
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/access"
	"pacelog/internal/version"
)

// ErrCatalogUnconfirmed wraps ErrUnavailable.
var ErrCatalogUnconfirmed = fmt.Errorf("no metadata leader has confirmed this node's catalog: %w", ErrUnavailable)

// CatalogSource is the part of a Node that GetConfirmedCatalog uses.
type CatalogSource interface {
	GetCatalog() *controller.Catalog
	ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(TopicConfirmation))
}

// ConfirmedCatalog is a catalog that holds every change that had committed before a confirmation, without which
// none can be constructed. Code that answers "absent" or "none", or refuses a request for good, takes this type.
type ConfirmedCatalog struct{ *embeddedCatalog }

// embeddedCatalog makes the field of ConfirmedCatalog private, and leaves the catalog's own fields readable.
type embeddedCatalog = controller.Catalog

// GetCatalog returns the catalog for code that needs no confirmation.
func (c ConfirmedCatalog) GetCatalog() *controller.Catalog { return c.embeddedCatalog }

// GetConfirmedCatalog returns ErrCatalogUnconfirmed without an answer from the metadata leader, at once if the node
// knows that there is none. It blocks, so components on the loop call metadata.Service.ConfirmCatalog instead.
func GetConfirmedCatalog(ctx context.Context, source CatalogSource) (ConfirmedCatalog, error) {
	ctx, cancel := context.WithTimeout(ctx, access.ConfirmationTimeout+time.Second) // for a loop that does not answer
	defer cancel()
	result, _ := Await(ctx, func(done func(TopicConfirmation)) { source.ConfirmTopics(nil, false, done) })
	if catalog, isConfirmed := GetCatalogAfter(result, source); isConfirmed { // the result of an error confirms nothing
		return catalog, nil
	}
	return ConfirmedCatalog{}, ErrCatalogUnconfirmed
}

// GetCatalogAfter returns the catalog that a result of ConfirmTopics has confirmed, if the metadata leader took part.
func GetCatalogAfter(result TopicConfirmation, source CatalogSource) (catalog ConfirmedCatalog, isConfirmed bool) {
	if !result.IsCatalogConfirmed {
		return ConfirmedCatalog{}, false
	}
	return ConfirmedCatalog{source.GetCatalog()}, true
}

// HasClusterVersion reports whether the cluster is finalized to required. Cluster versions only grow, so only the
// answer false needs a confirmation, and can fail with ErrCatalogUnconfirmed.
func HasClusterVersion(ctx context.Context, source CatalogSource, required version.Cluster) (bool, error) {
	if source.GetCatalog().ClusterVersion >= required {
		return true, nil
	}
	catalog, err := GetConfirmedCatalog(ctx, source)
	return err == nil && catalog.ClusterVersion >= required, err
}
