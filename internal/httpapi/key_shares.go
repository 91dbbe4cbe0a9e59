package httpapi

import "sync/atomic"

// keyIndexShare is what the indexes of one topic hold for committed keys. A topic below an equal share of the limit gets
// its memory even if other topics have taken all. Those then drop their indexes, and build them again in what is left.
type keyIndexShare struct {
	topic      string
	usedBytes  atomic.Int64
	indexCount int // guarded by keyIndexes.mutex
}

// joinShare and leaveShare require the mutex.
func (k *keyIndexes) joinShare(topic string) *keyIndexShare {
	share := k.shares[topic]
	if share == nil {
		share = &keyIndexShare{topic: topic}
		k.shares[topic] = share
		k.shareCount.Add(1)
	}
	share.indexCount++
	return share
}

func (k *keyIndexes) leaveShare(share *keyIndexShare) {
	if share.indexCount--; share.indexCount == 0 {
		delete(k.shares, share.topic)
		k.shareCount.Add(-1)
	}
}

func (s *Server) getEqualKeyIndexBytes() int64 {
	return s.config.Limits.KeyIndexBytes / max(1, s.keyIndexes.shareCount.Load())
}

// reserveWithinShare follows a refusal. The bound of twice the limit applies until the other topics have yielded.
func (k *keyOffsets) reserveWithinShare(byteCount int64) bool {
	s := k.server
	return s.keyIndexes.shareCount.Load() > 1 && k.share.usedBytes.Load()+byteCount <= s.getEqualKeyIndexBytes() &&
		s.reserveKeyIndexBytes(byteCount, 2*s.config.Limits.KeyIndexBytes)
}

// mustYield tolerates an eighth above the limit, so that a topic that grows slowly causes few rebuilds.
func (k *keyOffsets) mustYield() bool {
	s := k.server
	return s.keyIndexes.usedBytes.Load() > s.config.Limits.KeyIndexBytes/8*9 && s.keyIndexes.shareCount.Load() > 1 &&
		k.share.usedBytes.Load() > s.getEqualKeyIndexBytes()
}
