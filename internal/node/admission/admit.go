package admission

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
)

// Demand describes a new batch that asks for admission.
type Demand struct {
	Client       *leadership.Client // nil without a connection
	Bytes        int
	Delay        time.Duration // since its arrival
	IsOvertaking bool          // other appends of its group are held
}

// Decision is the result of AdmitAppend.
type Decision uint8

// The decisions.
const (
	Granted    Decision = iota
	Overloaded          // the append may wait and ask again
	DiskFull
)

// AdmitAppend charges demand only if it is granted. The caller then proposes it, and later releases the ticket.
func (c *Controller) AdmitAppend(g *group.Group, demand Demand) (Decision, leadership.Ticket) {
	state := getState(g)
	var ticket leadership.Ticket
	needsDisk := !c.Flusher.UpdateDisklessMode(g)
	isWindowFull := c.uncommittedBytes >= c.Limits.UncommittedBytes && state.uncommittedBytes > 0
	switch {
	case g.ID == ids.MetadataGroup:
		// One command runs at a time, and deleting a topic must work on a full disk.
	case needsDisk && c.Disk.IsFull(), g.IsOutOfSpace():
		return DiskFull, ticket
	case needsDisk && !c.WAL.CanSaveEntries(), isWindowFull, c.Compactor.IsAtLeaderBound(g):
		return Overloaded, ticket
	case !c.Config.Experiments.DisableAdmission:
		var isAdmitted bool
		ticket, isAdmitted = c.rates.Admit(c.Now(), leadership.Append{
			Flow: &state.flow, Client: demand.Client, Bytes: demand.Bytes, Delay: demand.Delay,
			IsOvertaking:          demand.IsOvertaking,
			GroupUncommittedBytes: state.uncommittedBytes, NodeUncommittedBytes: c.uncommittedBytes,
		})
		if !isAdmitted {
			return Overloaded, ticket
		}
	}
	state.uncommittedBytes += demand.Bytes
	c.uncommittedBytes += demand.Bytes
	return Granted, ticket
}

// ReleaseTicket takes the time since the append was proposed. The ticket may be zero.
func (c *Controller) ReleaseTicket(ticket leadership.Ticket, latency time.Duration, isCommitted bool) {
	c.rates.ReleaseTicket(ticket, latency, isCommitted)
}

// CountUncommittedBytes replaces the charges of AdmitAppend by what is still uncommitted.
func (c *Controller) CountUncommittedBytes(g *group.Group) {
	state := getState(g)
	size := 0
	if g.LedTerm != 0 {
		size = g.GetUncommittedBytes()
	}
	c.uncommittedBytes += size - state.uncommittedBytes
	state.uncommittedBytes = size
}

// EstimateDelay returns how long an append behind queuedBytes of its group would wait.
func (c *Controller) EstimateDelay(g *group.Group, queuedBytes int) time.Duration {
	return c.rates.EstimateDelay(c.Now(), &getState(g).flow, queuedBytes)
}

// GetMaxDelay returns how long an append of client, which may be nil, should wait before it is refused.
func (c *Controller) GetMaxDelay(g *group.Group, client *leadership.Client) time.Duration {
	return c.rates.GetMaxDelay(c.Now(), client, &getState(g).flow)
}

// HasWindowRoom reports whether the window of heavy appends could take another.
func (c *Controller) HasWindowRoom() bool { return c.rates.HasHeavyRoom(c.Now()) }

func (c *Controller) IsThrottled(g *group.Group) bool { return getState(g).flow.IsThrottled(c.Now()) }
