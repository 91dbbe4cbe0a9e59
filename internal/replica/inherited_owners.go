package replica

// anonymousOwner owns the appends of a cluster without authentication.
const anonymousOwner = 0

// resolveOwner returns p, which may be nil, or a copy with the owner that it has now for an append of owner. They differ
// after a restore from another cluster, and once authentication has been turned on or off: a producer belongs to its first
// user, and without authentication every client may use it.
func (r *Replica) resolveOwner(p *producer, owner uint64) *producer {
	if p == nil || p.isOwnedBy(owner) || r.isReleasedTo(p, owner) {
		return p
	}
	if p.owner != anonymousOwner && owner != anonymousOwner {
		if p.key.name == "" {
			return p
		}
		if owner = r.host.GetCurrentOwner(p.owner, p.getLastOffset()); owner == p.owner {
			return p
		}
	}
	resolved := *p
	resolved.owner = owner
	return &resolved
}
