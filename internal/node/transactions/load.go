package transactions

import (
	"cmp"
	"fmt"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/reads"
)

const (
	// loadStepBytes bounds the time for which a load holds the loop.
	loadStepBytes = 256 << 10
	// badRecordDelay precedes the next attempt to load a record that this release cannot decode.
	badRecordDelay = time.Minute
)

// readLog loads the records from offset on, and retries until it succeeds or the term ends.
func (p *partition) readLog(offset int64) {
	s := p.service
	read := &reads.Request{
		Groups:      []reads.GroupRead{{Group: p.group.ID, Offset: offset, MaxBytes: loadStepBytes, Term: int64(p.term)}},
		Consistency: access.Linearizable, MaxBytes: loadStepBytes,
	}
	read.Done = func() {
		part, retryDelay := &read.Groups[0], sweepInterval
		if !p.isCurrent() {
			return
		}
		if part.Err == nil {
			if part.Err = p.replayChunks(part.Chunks, offset); part.Err != nil {
				s.Logger.Error("cannot load transactions", "group", p.group.ID, "error", part.Err)
				retryDelay = badRecordDelay
			}
		}
		switch {
		case part.Err != nil:
			s.Loop.After(retryDelay, func() { p.readLog(max(offset, p.group.GetState().LogStart)) })
		case part.NextOffset < part.Position.LogEnd:
			p.readLog(part.NextOffset)
		default:
			p.finishLoad()
		}
	}
	s.Reads.Read(read)
}

func (p *partition) replayChunks(chunks [][]byte, firstOffset int64) (err error) {
	for _, chunk := range chunks {
		for data := range batch.Split(chunk) {
			visitErr := data.VisitRecords(func(record *batch.Record) bool {
				if record.Offset >= firstOffset {
					err = p.replayRecord(record)
				}
				return err == nil
			})
			if err = cmp.Or(err, visitErr); err != nil {
				return fmt.Errorf("the batch at offset %d: %w", data.GetBaseOffset(), err)
			}
		}
	}
	return nil
}

func (p *partition) replayRecord(record *batch.Record) (err error) {
	e := p.entries[string(record.Key)]
	if record.Value == nil {
		if e != nil {
			p.removeEntry(e)
		}
		return nil
	}
	if e == nil {
		e = p.addEntry(string(record.Key))
	}
	e.state, err = decodeState(e.id, record.Value)
	e.loadedOffset = record.Offset
	p.noteUpdate(e)
	return err
}

// finishLoad resumes the timeouts and the markers, and then serves the requests that have waited.
func (p *partition) finishLoad() {
	p.isLoaded = true
	lossEnd := p.group.GetState().GetLossEnd()
	for element := p.byUpdate.Front(); element != nil; element = element.Next() {
		e := element.Value.(*entry)
		e.deadline = p.service.Now() + e.timeout
		e.mayMarkersBeWritten = e.isOngoing() && e.hasPendingMarkers() && !e.isOngoingHeld
		if e.loadedOffset < lossEnd { // A recovery may have lost a later record.
			e.fenceProducer(p)
			p.writer.markDirty(e)
		}
		if e.isOngoing() && e.ongoing.ProducerID != e.producer.ID {
			e.deadline = 0
		}
		if e.isOngoing() || e.hasPendingMarkers() {
			p.activateEntry(e)
		}
	}
	// Markers for deleted groups end at once, which reorders byUpdate.
	for _, e := range p.active {
		if e.hasPendingMarkers() {
			p.startMarkers(e)
		}
	}
	waiting := p.loadRequests
	p.loadRequests = nil
	for _, r := range waiting {
		p.attemptRequest(r)
	}
}
