package retention

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/access"
)

const (
	catalogCheckInterval = time.Second
	// catalogCheckLifetime counts from the start of a check, and lasts until the next one has ended.
	catalogCheckLifetime = 2*access.ConfirmationTimeout + catalogCheckInterval
)

// catalogCheck compares the catalog with the metadata leader's while the local replica is not in step.
type catalogCheck struct {
	isOpen           bool
	nextTime, expiry time.Duration
}

// mayUseCatalog is false while the catalog may be about to bring settings that a group has not stored yet. The command
// of such settings has not succeeded, so a metadata leader that does not answer counts as down.
func (p *Planner) mayUseCatalog() bool {
	check := &p.catalogCheck
	if p.Metadata.IsCatalogFresh() || p.Routes.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode {
		check.expiry = 0
		return true
	}
	if startTime := p.Now(); !check.isOpen && startTime >= check.nextTime {
		check.isOpen, check.nextTime = true, startTime+catalogCheckInterval
		p.Metadata.ConfirmCatalog(func(_, isBehind bool) {
			check.isOpen, check.expiry = false, 0
			if !isBehind {
				check.expiry = startTime + catalogCheckLifetime
			}
		})
	}
	return p.Now() < check.expiry
}
