package transactions

import (
	"encoding/json"

	"pacelog/internal/controller"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/rpc"
	"pacelog/internal/wire"
)

// OperatorPermit is the access by which a front end has admitted AbortTransaction: the right to alter the cluster.
type OperatorPermit interface {
	appends.Permit
	// GetCaller returns nil for a request without a login.
	GetCaller() *controller.Caller
}

// forwardedPermit is an OperatorPermit at the coordinator, where the abort takes effect. It ends a request of
// methodOutcome. Release 0.5.0 omits and ignores it.
type forwardedPermit struct {
	Caller *controller.Caller `json:"caller"`
	// Version is that of a catalog of the sender which has allowed the abort.
	Version controller.Version `json:"version"`

	service *Service
}

// forwardPermit returns nil without a login. A check of permit must follow it.
func (s *Service) forwardPermit(permit OperatorPermit) *forwardedPermit {
	if permit == nil || permit.GetCaller() == nil {
		return nil
	}
	return &forwardedPermit{Caller: permit.GetCaller(), Version: s.Metadata.GetCommandVersion()}
}

func (p *forwardedPermit) encode(w *wire.Writer) { w.PutBytes(rpc.EncodeJSON(p)) }

// decodePermit returns nil at the end of r.
func (s *Service) decodePermit(r *wire.Reader) appends.Permit {
	if len(r.Buffer) == 0 {
		return nil
	}
	permit := &forwardedPermit{service: s}
	if json.Unmarshal(r.GetBytes(), permit) != nil {
		r.Fail()
	}
	return permit
}

// Check implements appends.Permit.
func (p *forwardedPermit) Check() error {
	s := p.service
	current := s.Metadata.GetCommandVersion()
	if refusal := s.Metadata.GetCatalog().ReauthorizeCaller(p.Caller, controller.Alter, "", p.Version, current, s.GetWallTime()); refusal != nil {
		return refusal
	}
	return nil
}
