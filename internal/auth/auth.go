// Package auth authenticates users and checks their rights against the local copy of the catalog.
package auth

// Right is what an ACL grants on the topics with a name prefix.
type Right string

// The rights. Admin implies the others; Admin on the empty prefix is the right to operate the cluster.
const (
	Produce Right = "produce"
	Consume Right = "consume"
	Admin   Right = "admin"
)
