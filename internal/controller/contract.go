package controller

import "pacelog/internal/batch"

// NewCatalog returns the catalog before any record, with default settings.
func NewCatalog() *Catalog { panic("unimplemented") }

// Apply returns the catalog after records, which may be any run of the log, compacted or not. It does
// not modify c or keep the records' slices.
func (c *Catalog) Apply(records []batch.Record) (*Catalog, error) { panic("unimplemented") }

// ChooseFounders picks the first voters of the metadata group from the seeds.
func ChooseFounders(seeds []Node) []Founder { panic("unimplemented") }

// Found returns the first records of a cluster: its seeds, and the metadata group's placement.
func Found(seeds []Node, founders []Founder) []batch.Record { panic("unimplemented") }

// Plan validates command and returns its records, which are appended as one atomic batch of at most
// 32 MiB. It returns no records if nothing would change. It runs off the loop.
func Plan(catalog *Catalog, view View, command Command) ([]batch.Record, *Error) {
	panic("unimplemented")
}

// Reconcile returns the next records toward the desired placement: rebalancing, decommissioning, replica
// counts, replacement of dead nodes and of metadata voters. It runs off the loop, about once a second.
func Reconcile(catalog *Catalog, view View) []batch.Record { panic("unimplemented") }
