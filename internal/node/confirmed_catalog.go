package node

import (
	"context"
	"fmt"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/access"
)

// ErrCatalogUnconfirmed wraps ErrUnavailable.
var ErrCatalogUnconfirmed = fmt.Errorf("no metadata leader has confirmed this node's catalog: %w", ErrUnavailable)

// CatalogSource is the part of a Node that GetConfirmedCatalog uses.
type CatalogSource interface {
	GetCatalog() *controller.Catalog
	ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(TopicConfirmation))
}

// GetConfirmedCatalog returns a catalog that holds every change that had committed before the call, or
// ErrCatalogUnconfirmed. Every definite answer about the cluster needs one. It blocks, so components on the loop call
// metadata.Service.ConfirmCatalog instead.
func GetConfirmedCatalog(ctx context.Context, source CatalogSource) (*controller.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, access.ConfirmationTimeout+time.Second) // for a loop that does not answer
	defer cancel()
	result, err := Await(ctx, func(done func(TopicConfirmation)) { source.ConfirmTopics(nil, false, done) })
	if err != nil || !result.IsCatalogConfirmed {
		return nil, ErrCatalogUnconfirmed
	}
	return source.GetCatalog(), nil
}
