package replica

import (
	"pacelog/internal/wire"
)

// A producer's encoding has a fixed part, and from version.Cluster5 on tagged fields. Before, the fixed part holds the
// abandoned batches and floors as sentinel values. Producer files outlast versions, so the decoder accepts both.

// The tags of a producer's fields.
const (
	abandonedTag = 1 + iota // producer.abandoned
	floorsTag               // a bit for each element of the window that is a floor
	boundsTag               // a storedBounds
)

// abandonedMarker, which is no valid window length, precedes the abandoned batches in the fixed part.
const abandonedMarker = 0

// encode writes the fixed part, with each element of the window as differences from the previous one, which are small.
func (p *producer) encode(w *wire.Writer, isTagged bool) {
	w.PutInt(p.key.id)
	w.PutString(p.key.name)
	w.PutUint(p.owner)
	w.PutInt(p.epoch)
	w.PutInt(p.lastTime)
	w.PutInt(p.sequenceCount)
	if !isTagged && p.abandoned != nil {
		w.PutCount(abandonedMarker)
		p.encodeAbandoned(w)
	}
	w.PutCount(p.windowCount)
	var newer rememberedAppend
	for _, remembered := range p.window[:p.windowCount] {
		if isTagged && remembered.check == floorCheck {
			remembered.check = 0
		}
		w.PutInt(remembered.sequence - newer.sequence)
		w.PutUint(remembered.check)
		w.PutInt(remembered.offset - newer.offset)
		newer = remembered
	}
}

func decodeProducer(r *wire.Reader) producer {
	p := producer{
		key:   producerKey{id: r.GetInt(), name: r.GetString()},
		owner: r.GetUint(), epoch: r.GetInt(), lastTime: r.GetInt(), sequenceCount: r.GetInt(), windowCount: r.GetCount(),
	}
	if p.windowCount == abandonedMarker {
		p.decodeAbandoned(r)
		p.windowCount = r.GetCount()
	}
	if p.windowCount < 1 || p.windowCount > windowLength {
		r.Fail()
		return producer{}
	}
	var newer rememberedAppend
	for i := range p.windowCount {
		newer = rememberedAppend{sequence: newer.sequence + r.GetInt(), check: r.GetUint(), offset: newer.offset + r.GetInt()}
		p.window[i] = newer
	}
	return p
}

func (p *producer) encodeAbandoned(w *wire.Writer) {
	w.PutCount(len(*p.abandoned))
	for _, id := range *p.abandoned {
		w.PutInt(id.sequence)
		w.PutUint(id.check)
	}
}

func (p *producer) decodeAbandoned(r *wire.Reader) {
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		p.abandoned = new(p.getAbandoned().addID(batchID{r.GetInt(), r.GetUint()}))
	}
}

func (p *producer) encodeFields(w *wire.Writer, bounds storedBounds) {
	if p.abandoned != nil {
		w.PutField(abandonedTag, p.encodeAbandoned)
	}
	var floorBits uint64
	for i, remembered := range p.window[:p.windowCount] {
		if remembered.check == floorCheck {
			floorBits |= 1 << i
		}
	}
	if floorBits != 0 {
		w.PutField(floorsTag, func(field *wire.Writer) { field.PutUint(floorBits) })
	}
	if len(bounds.list) > 0 {
		w.PutField(boundsTag, bounds.encode)
	}
}

// decodeFields consumes the rest of r.
func (p *producer) decodeFields(r *wire.Reader) (bounds storedBounds) {
	for tag, field := range r.GetFields() {
		switch tag {
		case abandonedTag:
			p.decodeAbandoned(field)
		case floorsTag:
			floorBits := field.GetUint()
			for i := range p.windowCount {
				if floorBits&(1<<i) != 0 {
					p.window[i].check = floorCheck
				}
			}
		case boundsTag:
			bounds = storedBounds{decodeVersion(field), decodeBounds(field)}
		default:
			field.Fail()
		}
	}
	return bounds
}

// encodeWhole writes a producer for a restore entry or a producer file. Only the tagged encoding holds bounds.
func (p *producer) encodeWhole(w *wire.Writer, isTagged bool, bounds storedBounds) {
	p.encode(w, isTagged)
	p.encodePreviousAppend(w)
	if isTagged {
		p.encodeFields(w, bounds)
	}
}

// decodeWholeProducer consumes the rest of r. The caller passes the bounds to updatePreviousAppend, or discards them.
func decodeWholeProducer(r *wire.Reader) (producer, storedBounds) {
	p := decodeProducer(r)
	p.decodePreviousAppend(r)
	bounds := p.decodeFields(r)
	return p, bounds
}

func (t *producerTable) encode(w *wire.Writer, isTagged bool) {
	w.PutCount(len(t.list))
	for _, p := range t.list {
		p.encode(w, isTagged)
	}
}

func decodeProducerTable(r *wire.Reader) producerTable {
	var t producerTable
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		p := decodeProducer(r)
		*t.getOrCreate(p.key) = p
	}
	return t
}

// encodeFields writes the fields of each producer that has any, with its index in the table as their tag.
func (t *producerTable) encodeFields(w *wire.Writer) {
	var fields wire.Writer
	for index, p := range t.list {
		var bounds storedBounds
		if p.beforeGroupCount != nil {
			bounds.list = p.beforeGroupCount.earlier
		}
		fields.Buffer = fields.Buffer[:0]
		if p.encodeFields(&fields, bounds); len(fields.Buffer) > 0 {
			w.PutCount(index)
			w.PutBytes(fields.Buffer)
		}
	}
}

func (t *producerTable) decodeFields(r *wire.Reader) {
	for index, fields := range r.GetFields() {
		if index >= uint64(len(t.list)) {
			fields.Fail()
			return
		}
		p := t.list[index]
		if bounds := p.decodeFields(fields); p.beforeGroupCount != nil {
			p.beforeGroupCount.earlier = bounds.list
		}
	}
}
