package compaction

import (
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

const (
	sampleFileVersion = 1
	// The file is saved after reading this many blocks' worth of stored bytes, of which it adds under 1%.
	saveBlockCount = 32
)

// OpenSampler continues from the store's sample file. Without a valid one it starts at the log start.
func OpenSampler(store *segment.Store) (*Sampler, vfs.Usage) {
	loaded := &Sampler{blockReader: blockReader{store: store, guard: new(stepGuard)}}
	content, err := vfs.ReadSmallFile(store.GetFS(), store.GetSamplePath())
	if err != nil || !loaded.decode(content) {
		loaded = &Sampler{blockReader: blockReader{store: store, guard: new(stepGuard)}, intervalBytes: minIntervalBytes}
	}
	loaded.random.Seed(uint64(loaded.offset), 0)
	// The peak is not saved. A restart after a mass deletion must not put the log over its bound.
	totalBytes := loaded.UpdateEstimate().TotalBytes
	loaded.peakLiveBytes = max(loaded.peakLiveBytes, int64((1-dueGarbageShare)*float64(totalBytes)))
	return loaded, vfs.Usage{ReadBytes: vfs.AlignUp(int64(len(content)))}
}

func (s *Sampler) saveIfDue(usage *vfs.Usage) {
	if s.unsavedBytes < saveBlockCount*int64(s.store.GetBlockBytes()) {
		return
	}
	content := s.encode()
	usage.Add(vfs.Usage{WrittenBytes: vfs.AlignUp(int64(len(content))), SyncCount: 2})
	// After an error, such as a full disk, a restart only reads more again.
	if vfs.WriteSmallFile(s.store.GetFS(), s.store.GetSamplePath(), content) == nil {
		s.unsavedBytes = 0
	}
}

func (s *Sampler) encode() []byte {
	var w wire.Writer
	for _, field := range []int64{sampleFileVersion, s.offset, s.purgedThrough, s.intervalBytes, s.skippedBytes, int64(len(s.samples))} {
		w.PutInt(field)
	}
	for _, current := range s.samples {
		w.PutUint(current.keyHash)
		w.PutInt(current.offset)
		w.PutInt(current.replacingOffset)
		w.PutBool(current.isTombstone)
	}
	return w.Buffer
}

func (s *Sampler) decode(content []byte) (isValid bool) {
	r := wire.Reader{Buffer: content}
	version := r.GetInt()
	s.offset, s.purgedThrough, s.intervalBytes, s.skippedBytes = r.GetInt(), r.GetInt(), r.GetInt(), r.GetInt()
	sampleCount := r.GetInt()
	if version != sampleFileVersion || s.intervalBytes < minIntervalBytes || sampleCount >= maxSampleCount {
		return false
	}
	for range sampleCount {
		s.samples = append(s.samples, sample{keyHash: r.GetUint(), offset: r.GetInt(), replacingOffset: r.GetInt(), isTombstone: r.GetBool()})
	}
	return r.Err == nil
}
