package metadata

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/reads"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	methodReadCatalog      = "node.read-catalog"
	catalogTransferTimeout = 10 * time.Second
)

// catalogTransfer reads the committed records of a peer's replica, from the end of the published catalog.
type catalogTransfer struct {
	service *Service
	source  ids.Node
	partial CatalogUpdate
	version replica.Version // where partial ends
	// purgePoint is the source's when a transfer from offset 0 began. No tombstone below it is needed.
	purgePoint int64
}

func (s *Service) startCatalogTransfer(source ids.Node, generation uint64) {
	t := &catalogTransfer{service: s, source: source, partial: CatalogUpdate{Catalog: s.GetCatalog()}, version: s.GetCatalogVersion()}
	if t.version.Generation != generation {
		t.restart(generation)
	}
	s.comparisons.isTransferring = true
	t.requestRecords()
}

func (t *catalogTransfer) restart(generation uint64) {
	t.partial, t.version = CatalogUpdate{Catalog: controller.NewCatalog()}, replica.Version{Generation: generation}
}

func (t *catalogTransfer) requestRecords() {
	var request wire.Writer
	request.PutUint(t.version.Generation)
	request.PutInt(t.version.Number)
	t.service.Calls.StartCall(t.source, transport.Bulk, methodReadCatalog, request.Buffer, catalogTransferTimeout, t.applyReply)
}

func (t *catalogTransfer) applyReply(result rpc.Result) {
	s, reply := t.service, wire.Reader{Buffer: result.Payload}
	purgePoint, isEnd, part := reply.GetInt(), reply.GetBool(), reads.GroupRead{NextOffset: reply.GetInt()}
	for range reply.GetCount() {
		part.Chunks = append(part.Chunks, reply.GetBytes())
	}
	switch {
	case reply.Err != nil || s.IsStopped() || s.isReadingBacklog():
		s.comparisons.isTransferring = false
		return
	case t.version.Number == 0:
		t.purgePoint = purgePoint
	case purgePoint > max(t.version.Number, t.purgePoint): // the source may lack a tombstone for a record of partial
		t.restart(t.version.Generation)
		t.requestRecords()
		return
	}
	var err error
	s.Loop.Go(func() { err = t.partial.applyChunks(&part, s.GetCatalog(), s.Config.ID) }, func() {
		t.version.Number = part.NextOffset
		s.comparisons.isTransferring = err == nil && !isEnd
		switch {
		case s.IsStopped():
		case err != nil:
			s.Logger.Warn("could not copy a peer's catalog", "peer", t.source, "error", err)
		case !isEnd:
			t.requestRecords()
		case s.lacksVersion(t.version) && !s.mayPrecedeEarlierCatalog(t.version):
			s.publishCatalog(t.partial, t.version, true)
		}
	})
}

// mayPrecedeEarlierCatalog reports that no catalog has loaded yet, and that the previous process may have acted on a
// newer one than copied. It has then dropped the tombstones of groups that the copy would create again, empty.
func (s *Service) mayPrecedeEarlierCatalog(copied replica.Version) bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && s.publishedVersion.Number == 0 && copied.IsBefore(getCommittedVersion(g))
}

// serveCatalogRead replies with nothing unless the local replica has records at the requested version.
func (s *Service) serveCatalogRead(payload []byte, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	generation, offset := request.GetUint(), request.GetInt()
	stored, g := s.getStoredVersion(), s.Groups.FindGroup(ids.MetadataGroup)
	if request.Err != nil || generation != stored.Generation || offset < 0 || offset >= stored.Number {
		reply(nil)
		return
	}
	s.readCatalogLog(offset, 0, func(part *reads.GroupRead, isEnd bool) {
		var w wire.Writer
		if part != nil {
			w.PutInt(g.GetState().PurgePoint)
			w.PutBool(isEnd)
			w.PutInt(part.NextOffset)
			w.PutCount(len(part.Chunks))
			for _, chunk := range part.Chunks {
				w.PutBytes(chunk)
			}
		}
		reply(w.Buffer)
	})
}
