package group

// QueueActivation is Activate for an event that concerns many replicas, whose work would delay the others if it came at once.
func (t *Table) QueueActivation(g *Group) {
	t.enqueueActivation(g, &t.active.queue, &g.activity.isQueued)
}

// QueueUrgentActivation is QueueActivation for a replica whose group may need an election. It precedes all others.
func (t *Table) QueueUrgentActivation(g *Group) {
	t.enqueueActivation(g, &t.active.urgentQueue, &g.activity.isUrgent)
}

func (t *Table) enqueueActivation(g *Group, queue *[]*Group, isQueued *bool) {
	if !g.activity.isIdle {
		g.Activate()
	} else if !*isQueued {
		*isQueued, *queue = true, append(*queue, g)
		t.NoteActivity()
	}
}

// HasQueuedActivation reports that ActivateQueuedGroups has yet to reach the replica.
func (g *Group) HasQueuedActivation() bool { return g.activity.isQueued || g.activity.isUrgent }

// ActivateQueuedGroups activates up to maxCount idle replicas in the order of their queues, or up to minUrgentCount urgent ones.
func (t *Table) ActivateQueuedGroups(maxCount, minUrgentCount int) (hasMore bool) {
	maxCount -= activateFromQueue(&t.active.urgentQueue, max(maxCount, minUrgentCount), func(g *Group) { g.activity.isUrgent = false })
	activateFromQueue(&t.active.queue, maxCount, func(g *Group) { g.activity.isQueued = false })
	return len(t.active.urgentQueue)+len(t.active.queue) > 0
}

// activateFromQueue does not count the replicas that something else has activated.
func activateFromQueue(queue *[]*Group, maxCount int, markDequeued func(*Group)) (activatedCount int) {
	for len(*queue) > 0 && activatedCount < maxCount {
		g := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if markDequeued(g); g.activity.isIdle {
			activatedCount++
		}
		g.Activate()
	}
	return activatedCount
}
