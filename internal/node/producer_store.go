package node

import (
	"path"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// The payload of both methods is a group, the ID of a replica or of a store, and a request of the producer store.
const (
	methodReadProducers     = "node.read_producers"
	methodReadCopyProducers = "node.read_copy_producers" // for a recovery; also from a quarantined copy
	producerReadTimeout     = 10 * time.Second
)

// producerStoreHost is a group as the host of its producer store.
type producerStoreHost struct {
	*group
	donors  []Donor // replace the members as sources during a recovery
	lastErr error
}

func (g *group) tickProducerStore() {
	store := g.GetProducerStore()
	if !store.IsStarted() {
		g.startProducerStore(g.getStoreDirectory())
	}
	store.Tick()
}

func (g *group) startProducerStore(directory string) {
	g.producerHost.group = g
	g.GetProducerStore().Start(&g.producerHost, &g.node.producers.budget, g.node.fs, directory)
}

func (h *producerStoreHost) NewNonce() uint64 { return h.node.random.Uint64() }

// HasDiskSpace lets a recovery use the whole reserve.
func (h *producerStoreHost) HasDiskSpace() bool {
	return len(h.donors) > 0 || (*backfillHost)(h.node).HasDiskSpace(true)
}

func (h *producerStoreHost) SubmitJob(job iosched.Job) {
	job.Done = h.holdStoreUntil(job.Done)
	h.node.scheduler.SubmitJob(job)
}

func (h *producerStoreHost) StartJob(job iosched.Job) {
	h.node.loop.Go(func() { job.Run() }, h.holdStoreUntil(job.Done))
}

func (h *producerStoreHost) holdStoreUntil(done func()) func() {
	h.AcquireStore()
	return func() {
		done()
		h.ReleaseStore()
	}
}

func (h *producerStoreHost) HandleChange() {
	if h.node.groups[h.id] == h.group { // not a quarantined copy
		h.HandleProducerStoreChange()
		h.RequestFlush()
	}
}

func (h *producerStoreHost) HandleDamage(path string, err error) {
	h.node.logger.Error("dropped a damaged file of producer state; it will be fetched from another replica",
		"group", h.id, "file", path, "error", err)
	h.node.counters.DamagedRangeCount++
}

func (h *producerStoreHost) HandleError(err error) {
	h.lastErr = err
	h.noteStoreError("producer state", err)
}

func (h *producerStoreHost) ListSources() (sources []producerstore.Source) {
	for _, donor := range h.donors {
		sources = append(sources, h.newSource(donor.Node, methodReadCopyProducers, donor.StoreID))
	}
	for _, member := range h.GetMembership().Members {
		if len(h.donors) == 0 && member.Node != h.node.config.ID && h.GetLink(member.Node).CanReach(member) {
			sources = append(sources, h.newSource(member.Node, methodReadProducers, uint64(member.ID)))
		}
	}
	return sources
}

func (h *producerStoreHost) newSource(target ids.Node, method string, copyID uint64) producerstore.Source {
	return func(request []byte, done func([]byte)) {
		var w wire.Writer
		w.PutUint(uint64(h.id))
		w.PutUint(copyID)
		h.node.call(target, transport.Bulk, method, append(w.Buffer, request...), producerReadTimeout, func(result CallResult) {
			done(result.Payload)
		})
	}
}

// serveProducers answers only as the member that the caller has named, never from a replica that was replaced.
func (n *Node) serveProducers(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	g, replicaID := n.groups[ids.Group(r.GetUint())], r.GetUint()
	if g == nil || !g.isConfirmed || uint64(g.GetSelf().ID) != replicaID {
		reply(nil)
		return
	}
	g.GetProducerStore().ServeChunk(r.Buffer, reply)
}

func (n *Node) serveCopyProducers(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	name, current := formatStoreName(ids.Group(r.GetUint()), r.GetUint()), n.identity
	var chunk []byte
	n.loop.Go(func() {
		directories, _ := n.listQuarantined(current) // what is readable can still be recovered
		for _, directory := range append(directories, n.getIncarnationDirectory(current.Incarnation)) {
			var err error
			if chunk, err = producerstore.ReadChunk(n.fs, path.Join(directory, storesName, name), r.Buffer); len(chunk) > 0 {
				return
			} else if err != nil {
				n.logger.Warn("could not read producer state for a recovery", "store", name, "error", err)
			}
		}
	}, func() { reply(chunk) })
}
