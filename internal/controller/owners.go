package controller

import (
	"strconv"

	"github.com/zeebo/xxh3"

	"pacelog/internal/batch"
)

// maxRevokedOwners bounds the catalog. Further revocations release no producer names.
const maxRevokedOwners = MaxUsers

// ComputeOwner returns the identity of a user name in producer tables. It is stored, so it cannot change.
func ComputeOwner(name string) uint64 { return max(xxh3.HashString(name), 1) }

// GetNameOwner returns the owner of a user's named producers. A user who is created again gets another one.
func (c *Catalog) GetNameOwner(name string) uint64 { return c.findOwner(name, 0) }

// IsSameUser reports whether revokedOwner belonged to an earlier user called name. It is false for an empty name.
func (c *Catalog) IsSameUser(revokedOwner uint64, name string) bool {
	return name != "" && c.findOwner(name, revokedOwner) == revokedOwner
}

// findOwner returns candidate if name has had that owner, and otherwise its current one.
func (c *Catalog) findOwner(name string, candidate uint64) uint64 {
	owner := ComputeOwner(name)
	for generation := 1; owner != candidate && c.revokedOwners[owner]; generation++ {
		owner = ComputeOwner(name + "/" + strconv.Itoa(generation)) // no user name has a slash
	}
	return owner
}

// IsOwnerRevoked reports whether the producer names of owner are released.
func (c *Catalog) IsOwnerRevoked(owner uint64) bool { return c.revokedOwners[owner] }

func (c *Catalog) applyRevokedOwner(name string) error {
	owner, err := strconv.ParseUint(name, 10, 64)
	c.revokedOwners[owner] = true
	return err
}

func planRevokeOwners(catalog *Catalog, owners ...uint64) (records []batch.Record) {
	if len(catalog.revokedOwners) >= maxRevokedOwners {
		return nil
	}
	for _, owner := range owners {
		records = append(records, newRecord(kindRevoked, strconv.FormatUint(owner, 10), encodeJSON(true)))
	}
	return records
}
