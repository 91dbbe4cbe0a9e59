package producers

import (
	"path"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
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
	*group.Group
	manager *Manager
	donors  []Donor // replace the members as sources during a recovery
	lastErr error
}

func (m *Manager) tickProducerStore(g *group.Group) {
	store := g.GetProducerStore()
	if !store.IsStarted() {
		m.StartProducerStore(g, m.Stores.GetStoreDirectory(g))
	}
	store.Tick()
}

func (m *Manager) StartProducerStore(g *group.Group, directory string) {
	state := getState(g)
	state.producerHost.Group, state.producerHost.manager = g, m
	g.GetProducerStore().Start(&state.producerHost, &m.budget, m.FS, directory)
}

func (h *producerStoreHost) NewNonce() uint64 { return h.manager.Random.Uint64() }

// HasDiskSpace lets a recovery use the whole reserve.
func (h *producerStoreHost) HasDiskSpace() bool {
	return len(h.donors) > 0 || h.manager.Disk.HasBackfillSpace(true)
}

func (h *producerStoreHost) SubmitJob(job iosched.Job) {
	job.Done = h.holdStoreUntil(job.Done)
	h.manager.Scheduler.SubmitJob(job)
}

func (h *producerStoreHost) StartJob(job iosched.Job) {
	job.Done = h.holdStoreUntil(job.Done)
	h.manager.Scheduler.StartForegroundJob(job)
}

func (h *producerStoreHost) holdStoreUntil(done func()) func() {
	h.manager.Stores.AcquireStore(h.Group)
	return func() {
		done()
		h.manager.Stores.ReleaseStore(h.Group)
	}
}

func (h *producerStoreHost) HandleChange() {
	if h.manager.Groups.FindGroup(h.ID) == h.Group { // not a quarantined copy
		h.HandleProducerStoreChange()
		h.MarkDirty()
	}
}

func (h *producerStoreHost) HandleDamage(path string, err error) {
	h.manager.Logger.Error("dropped a damaged file of producer state; it will be fetched from another replica",
		"group", h.ID, "file", path, "error", err)
	h.manager.Counters.DamagedRangeCount++
}

func (h *producerStoreHost) HandleError(err error) {
	h.lastErr = err
	h.manager.Stores.NoteStoreError(h.Group, "producer state", err)
}

func (h *producerStoreHost) ListSources() (sources []producerstore.Source) {
	for _, donor := range h.donors {
		if !donor.IsDiverged {
			sources = append(sources, h.newSource(donor.Node, methodReadCopyProducers, donor.StoreID))
		}
	}
	for _, member := range h.GetMembership().Members {
		if len(h.donors) == 0 && member.Node != h.manager.Config.ID && h.GetLink(member.Node).CanReach(member) {
			sources = append(sources, h.newSource(member.Node, methodReadProducers, uint64(member.ID)))
		}
	}
	return sources
}

func (h *producerStoreHost) newSource(target ids.Node, method string, copyID uint64) producerstore.Source {
	return func(request []byte, done func([]byte)) {
		var w wire.Writer
		w.PutUint(uint64(h.ID))
		w.PutUint(copyID)
		h.manager.CatchUp.RequestReceiveWindow(producerstore.MaxChunkBytes, func(release func()) {
			h.manager.Calls.StartCall(target, transport.Bulk, method, append(w.Buffer, request...), producerReadTimeout,
				func(result rpc.Result) {
					release()
					if target != h.manager.Config.ID && len(result.Payload) > 0 {
						h.manager.CatchUp.SendExternalReceipt(target, h.ID)
					}
					done(result.Payload)
				})
		})
	}
}

// paceReplies counts the replies of serve, which must give them on the loop, against the send window of catch-up.
func (m *Manager) paceReplies(serve rpc.Handler) rpc.PeerHandler {
	return func(caller ids.Node, payload []byte, reply func([]byte)) {
		r := wire.Reader{Buffer: payload}
		id, deadline := ids.Group(r.GetUint()), m.Now()+producerReadTimeout
		// A store has one request at a time, so this one stands in for a lost receipt.
		m.CatchUp.ReleaseExternalReply(caller, id)
		serve(payload, func(chunk []byte) {
			if caller == m.Config.ID || len(chunk) == 0 {
				reply(chunk)
				return
			}
			m.CatchUp.QueueExternalReply(caller, id, chunk, deadline, reply)
		})
	}
}

// serveProducers answers only as the member that the caller has named, never from a replica that was replaced.
func (m *Manager) serveProducers(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	g, replicaID := m.Groups.FindGroup(ids.Group(r.GetUint())), r.GetUint()
	if g == nil || !m.Rollback.IsVerified(g) || uint64(g.GetSelf().ID) != replicaID {
		reply(nil)
		return
	}
	g.GetProducerStore().ServeChunk(r.Buffer, reply)
}

func (m *Manager) serveCopyProducers(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	name, current := datadir.FormatStoreName(ids.Group(r.GetUint()), r.GetUint()), m.Directory.GetIdentity()
	var chunk []byte
	m.Loop.Go(func() {
		directories, _ := m.Directory.ListQuarantined(current) // what is readable can still be recovered
		for _, directory := range append(directories, m.Directory.GetIncarnationDirectory(current.Incarnation)) {
			var err error
			chunk, err = producerstore.ReadChunk(m.FS, path.Join(directory, datadir.StoresName, name), r.Buffer)
			if len(chunk) > 0 {
				return
			} else if err != nil {
				m.Logger.Warn("could not read producer state for a recovery", "store", name, "error", err)
			}
		}
	}, func() { reply(chunk) })
}
