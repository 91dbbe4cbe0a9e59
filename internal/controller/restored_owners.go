package controller

import (
	"maps"

	"pacelog/internal/ids"
)

// maxRestoredOwners bounds a topic's record. Further users keep the owners of the backup.
const maxRestoredOwners = 10_000

// RestoredOwners translates the owners of the named producers that a topic has brought from another cluster. A user's
// owner depends on how often its name was revoked, so it can differ between the two.
type RestoredOwners struct {
	// Current maps an owner in the backup to that of the same user in this cluster.
	Current map[uint64]uint64 `json:"current"`
	// Ends holds, by partition, the offset below which the records come from the backup.
	Ends []int64 `json:"ends"`
}

// TranslateOwners returns the RestoredOwners of topic, which source holds, in a cluster that has revoked targetRevoked.
// It returns nil if no owner differs. An owner that the target has revoked stays revoked.
func TranslateOwners(source *Export, topic *Topic, targetRevoked []uint64, ends []int64) *RestoredOwners {
	sourceCatalog, target, current := newOwnerCatalog(source.RevokedOwners), newOwnerCatalog(targetRevoked), map[uint64]uint64{}
	for _, user := range source.Users {
		saved, owner := sourceCatalog.GetNameOwner(user.Name), target.GetNameOwner(user.Name)
		if saved != owner && !target.IsOwnerRevoked(saved) && len(current) < maxRestoredOwners {
			current[saved] = owner
		}
	}
	if topic.RestoredOwners != nil { // The source has producers that have not appended since an earlier restore.
		direct := maps.Clone(current)
		for saved, owner := range topic.RestoredOwners.Current {
			if translated, isTranslated := direct[owner]; isTranslated {
				owner = translated
			}
			if _, exists := current[saved]; !exists && saved != owner {
				current[saved] = owner
			}
		}
	}
	if len(current) == 0 {
		return nil
	}
	return &RestoredOwners{current, ends}
}

func newOwnerCatalog(revoked []uint64) *Catalog {
	catalog := &Catalog{revokedOwners: map[uint64]bool{}}
	for _, owner := range revoked {
		catalog.revokedOwners[owner] = true
	}
	return catalog
}

// GetCurrentOwner returns the owner in this cluster of a named producer whose last append, at offset of the group, has stored.
func (c *Catalog) GetCurrentOwner(id ids.Group, stored uint64, offset int64) uint64 {
	group := c.Groups[id]
	if group == nil || c.Topics[group.Topic] == nil {
		return stored
	}
	if owners := c.Topics[group.Topic].RestoredOwners; owners != nil && int(group.Partition) < len(owners.Ends) && offset < owners.Ends[group.Partition] {
		if owner, isTranslated := owners.Current[stored]; isTranslated {
			return owner
		}
	}
	return stored
}
