package auth

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"pacelog/internal/controller"
)

// The errors of Permit.Check wrap one of these.
var (
	ErrLoginEnded = errors.New("the login has expired, or its credentials are revoked")
	ErrRightLost  = errors.New("a right was removed during the request")
)

// Permit holds the login and the rights by which a request was admitted. Any wait may outlast them, so Check must precede
// the point where the request takes effect: its response, its append or its command. A nil Permit allows everything.
// It is safe for concurrent use.
type Permit struct {
	principal *Principal

	mutex sync.Mutex
	// checkedCatalog is no newer than any catalog by which a right in rights was last allowed.
	checkedCatalog *controller.Catalog
	rights         []requiredRight
	storage        [1]requiredRight // backs rights in the common case
}

type requiredRight struct {
	right        Right
	resourceType controller.ResourceType
	name         string
}

// NewPermit must precede the checks of the request's rights. It returns nil for a nil principal, and for Anonymous.
func (p *Principal) NewPermit() *Permit {
	if p == nil || p == Anonymous {
		return nil
	}
	permit := &Permit{principal: p}
	if permit.rights = permit.storage[:0]; p.getCatalog != nil {
		permit.checkedCatalog = p.getCatalog()
	}
	return permit
}

// AddRight takes a right that the caller has just found allowed. It keeps name.
func (p *Permit) AddRight(right Right, resourceType controller.ResourceType, name string) {
	if p == nil || p.principal.getCatalog == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if required := (requiredRight{right, resourceType, name}); len(p.rights) == 0 || p.rights[len(p.rights)-1] != required {
		p.rights = append(p.rights, required)
	}
}

// Check returns an error if the login has ended or a right is lost. It does not block, and reads the ACLs only after a
// change of the catalog.
func (p *Permit) Check() error {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.principal.IsRevoked():
		return fmt.Errorf("user %q: %w", p.principal.Name, ErrLoginEnded)
	case p.principal.getCatalog == nil:
		return nil
	}
	catalog := p.principal.getCatalog()
	if catalog == p.checkedCatalog {
		return nil
	}
	for _, required := range p.rights {
		if !catalog.HasRight(p.principal.Name, required.right, required.resourceType, required.name) {
			return fmt.Errorf("%w: user %q lost the %s right on %s", ErrRightLost, p.principal.Name, required.right,
				controller.Resource{Type: required.resourceType, Name: required.name})
		}
	}
	p.checkedCatalog = catalog
	return nil
}

// GetCaller is Principal.GetCaller, and nil for a nil Permit.
func (p *Permit) GetCaller() *controller.Caller {
	if p == nil {
		return nil
	}
	return p.principal.GetCaller()
}

type permitKey struct{}

// WithPermit returns a context that carries permit.
func WithPermit(ctx context.Context, permit *Permit) context.Context {
	return context.WithValue(ctx, permitKey{}, permit)
}

// GetPermit returns the permit of WithPermit, or nil.
func GetPermit(ctx context.Context) *Permit {
	permit, _ := ctx.Value(permitKey{}).(*Permit)
	return permit
}
