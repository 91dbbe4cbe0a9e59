// Package auth authenticates users and checks their rights against the local copy of the catalog, so that
// neither depends on the metadata group being available. It also issues and loads TLS certificates.
package auth

import (
	"context"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// Right is what an ACL grants.
type Right = controller.Right

// The rights; see controller.Right.
const (
	Produce = controller.Produce
	Consume = controller.Consume
	Admin   = controller.Admin

	Create          = controller.Create
	Delete          = controller.Delete
	Alter           = controller.Alter
	Describe        = controller.Describe
	DescribeConfigs = controller.DescribeConfigs
	AlterConfigs    = controller.AlterConfigs
)

// Principal is an authenticated caller. It is immutable. Its checks read the current catalog, so a
// changed ACL applies to the next request.
type Principal struct {
	Name string
	// Owner identifies the caller in the producer tables. It is stored, so its derivation cannot change.
	Owner uint64
	// NameOwner replaces Owner for named producers. It differs if an earlier user of this name was revoked.
	NameOwner uint64

	// Expiry ends a login by certificate or token. It is otherwise zero.
	Expiry time.Time

	// getCatalog is nil if the principal has every right.
	getCatalog func() *controller.Catalog
	// credentialVersion identifies the credentials that were presented.
	credentialVersion string
	// isCertificateRevoked is nil unless an admin certificate was presented.
	isCertificateRevoked func() bool
	certificateStart     time.Time
	// isIssuerWithdrawn reports that the node no longer trusts the certificate's authority, or the token's key. It is nil
	// for a password.
	isIssuerWithdrawn func() bool
}

// Anonymous is every caller while authentication is off. It has every right.
var Anonymous = &Principal{Name: "anonymous"}

// IsAllowed reports whether the principal has right on a topic, or on the cluster for "".
func (p *Principal) IsAllowed(right Right, topic string) bool {
	return p.getCatalog == nil || p.getCatalog().IsAllowed(p.Name, right, topic)
}

// HasRight reports whether the principal has right on a resource. The cluster's name is "".
func (p *Principal) HasRight(right Right, resourceType controller.ResourceType, name string) bool {
	return p.getCatalog == nil || p.getCatalog().HasRight(p.Name, right, resourceType, name)
}

// IsDenied reports whether an ACL withholds right on a resource from the principal.
func (p *Principal) IsDenied(right Right, resourceType controller.ResourceType, name string) bool {
	return p.getCatalog != nil && p.getCatalog().IsDenied(p.Name, right, resourceType, name)
}

// HasDenial reports whether any denial applies to the principal.
func (p *Principal) HasDenial() bool { return p.getCatalog != nil && p.getCatalog().HasDenial(p.Name) }

// IsListed reports whether the principal sees a resource in a listing of the whole cluster. Nobody sees a hidden topic.
func (p *Principal) IsListed(resourceType controller.ResourceType, name string) bool {
	isHidden := resourceType == controller.TopicResource && controller.IsHiddenName(name)
	return !isHidden && (p.getCatalog == nil || p.getCatalog().IsListed(p.Name, resourceType, name))
}

// IsGroupDenied reports whether an ACL withholds right on the topic of a group from the principal.
func (p *Principal) IsGroupDenied(right Right, group ids.Group) bool {
	return p.getCatalog != nil && p.getCatalog().IsGroupDenied(p.Name, right, group)
}

// CanUseConsumerGroup reports whether the principal has the consume right on a consumer group.
func (p *Principal) CanUseConsumerGroup(groupID string) bool {
	return p.getCatalog == nil || p.getCatalog().CanUseConsumerGroup(p.Name, groupID)
}

// IsAllowedAny reports whether the principal has right on some resource.
func (p *Principal) IsAllowedAny(right Right) bool {
	return p.getCatalog == nil || p.getCatalog().HasRightOnAny(p.Name, right)
}

// CanDescribe reports whether the principal may describe a topic, or see the names of all topics for "". Nobody
// sees a hidden topic.
func (p *Principal) CanDescribe(name string) bool {
	return !controller.IsHiddenName(name) && (p.getCatalog == nil || p.getCatalog().IsVisible(p.Name, name))
}

// IsOperator reports whether the principal may operate the cluster.
func (p *Principal) IsOperator() bool { return p.IsAllowed(Admin, "") }

// String returns the name, which keeps the credentials out of formatted output.
func (p *Principal) String() string { return p.Name }

// IsRevoked reports whether the user was removed or got other credentials after logging in, the admin certificate was
// revoked, the login has expired, or its authority or signing key was withdrawn. It does not block.
func (p *Principal) IsRevoked() bool {
	return p.isWithdrawn() || !p.Expiry.IsZero() && !time.Now().Before(p.Expiry)
}

// isWithdrawn is IsRevoked without the expiry.
func (p *Principal) isWithdrawn() bool {
	return p.getCatalog != nil && p.getCatalog().GetCredentialVersion(p.Name) != p.credentialVersion ||
		p.isCertificateRevoked != nil && p.isCertificateRevoked() || p.isIssuerWithdrawn != nil && p.isIssuerWithdrawn()
}

// isReusable reports whether a new login with the same credentials would equal a cached one. A user who was revoked and
// created again may have the same credentials, but has another NameOwner.
func (p *Principal) isReusable() bool {
	return !p.IsRevoked() && !p.getCatalog().IsOwnerRevoked(p.NameOwner)
}

// GetCaller identifies the principal to another node. It returns nil while authentication is off.
func (p *Principal) GetCaller() (caller *controller.Caller) {
	switch {
	case p.isCertificateRevoked != nil:
		caller = &controller.Caller{CertificateStart: p.certificateStart}
	case p.getCatalog != nil:
		caller = controller.NewUserCaller(p.Name, p.credentialVersion)
	default:
		return nil
	}
	caller.Expiry = p.Expiry
	return caller
}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal *Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the principal of WithPrincipal, or nil.
func GetPrincipal(ctx context.Context) *Principal {
	principal, _ := ctx.Value(principalKey{}).(*Principal)
	return principal
}
