package memory

// OwnedClient is a Client of a known user. Users take turns when they wait for a budget, and share its idle bytes.
// All other clients count as one user.
type OwnedClient interface {
	Client
	// GetOwner identifies the user. Any goroutine may call it.
	GetOwner() uint64
}

func (r *Reservation) getOwner() uint64 {
	if client, isOwned := r.client.(OwnedClient); isOwned {
		return client.GetOwner()
	}
	return 0
}

// advanceToTurn takes the index that its priorityTime gives a new waiter of owner. It returns an earlier one if the
// waiter would there be behind more waiters of another owner than of its own, plus one.
func (p *pool) advanceToTurn(index int, owner uint64) int {
	ownCount, firstIndex := 0, 0
	for otherIndex, w := range p.waiters[:index] {
		if w.owner == owner {
			ownCount, firstIndex = ownCount+1, otherIndex+1
		}
	}
	if firstIndex == index {
		return index
	}
	counts := map[uint64]int{}
	for otherIndex, w := range p.waiters[:index] {
		if otherIndex >= firstIndex && counts[w.owner] > ownCount {
			return otherIndex
		}
		counts[w.owner]++
	}
	return index
}
