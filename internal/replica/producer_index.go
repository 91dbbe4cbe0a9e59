package replica

import (
	"hash/maphash"
	"slices"
)

// minIndexSlotCount is a power of two.
const minIndexSlotCount = 4

// producerHashSeed keeps clients from choosing producers that collide. No result depends on it.
var producerHashSeed = maphash.MakeSeed()

// producerIndex finds a producer by its key, with linear probing. Every replica searches it for every append, with
// cold caches, and it takes one cache miss where a map takes three. Its zero value is empty.
type producerIndex struct {
	slots []producerSlot // at least half are free
	count int
}

type producerSlot struct {
	hash     uint64
	producer *producer // nil in a free slot
}

func (k producerKey) getHash() uint64 {
	if k.name != "" {
		return maphash.String(producerHashSeed, k.name)
	}
	return maphash.Comparable(producerHashSeed, k.id)
}

// findProducer returns nil if key is absent.
func (x *producerIndex) findProducer(key producerKey) *producer {
	if x.count == 0 {
		return nil
	}
	hash, mask := key.getHash(), uint64(len(x.slots)-1)
	for position := hash; ; position++ {
		if slot := x.slots[position&mask]; slot.producer == nil || slot.hash == hash && slot.producer.key == key {
			return slot.producer
		}
	}
}

// addProducer requires that the key of added is absent.
func (x *producerIndex) addProducer(added *producer) {
	if x.count++; 2*x.count > len(x.slots) {
		x.resizeSlots(max(2*len(x.slots), minIndexSlotCount))
	}
	x.fillSlot(producerSlot{added.key.getHash(), added})
}

// removeProducer requires that removed is present.
func (x *producerIndex) removeProducer(removed *producer) {
	mask := uint64(len(x.slots) - 1)
	position := removed.key.getHash()
	for x.slots[position&mask].producer != removed {
		position++
	}
	// The free slot must not end the search for a later one of its run.
	x.slots[position&mask] = producerSlot{}
	for position++; x.slots[position&mask].producer != nil; position++ {
		moved := x.slots[position&mask]
		x.slots[position&mask] = producerSlot{}
		x.fillSlot(moved)
	}
	if x.count--; 8*x.count < len(x.slots) && len(x.slots) > minIndexSlotCount {
		x.resizeSlots(len(x.slots) / 2)
	}
}

func (x *producerIndex) resizeSlots(slotCount int) {
	previous := slices.DeleteFunc(x.slots, func(slot producerSlot) bool { return slot.producer == nil })
	x.slots = make([]producerSlot, slotCount)
	for _, slot := range previous {
		x.fillSlot(slot)
	}
}

func (x *producerIndex) fillSlot(slot producerSlot) {
	position, mask := slot.hash, uint64(len(x.slots)-1)
	for x.slots[position&mask].producer != nil {
		position++
	}
	x.slots[position&mask] = slot
}
