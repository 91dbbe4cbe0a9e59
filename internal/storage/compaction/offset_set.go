package compaction

import "slices"

const (
	pageOffsetCount   = 1 << 16
	pageWordCount     = pageOffsetCount / 16
	pageOverheadBytes = 80 // of an entry in offsetSet.pages
)

// offsetSet takes about two bytes per member where members are sparse, and one bit per offset where they are dense.
type offsetSet struct {
	// A page with pageWordCount elements is a bitmap. A shorter one lists its members in order.
	pages     map[int64][]uint16
	freeBytes int
}

func newOffsetSet(memoryBytes int) *offsetSet {
	return &offsetSet{pages: map[int64][]uint16{}, freeBytes: memoryBytes}
}

// isFull reports that addOffset may have ignored an offset.
func (s *offsetSet) isFull() bool { return s.freeBytes <= 0 }

func (s *offsetSet) hasOffset(offset int64) bool {
	page, member := s.pages[offset/pageOffsetCount], uint16(offset)
	if len(page) == pageWordCount {
		return page[member/16]&(1<<(member%16)) != 0
	}
	_, isFound := slices.BinarySearch(page, member)
	return isFound
}

func (s *offsetSet) addOffset(offset int64) {
	if s.isFull() {
		return
	}
	page, member := s.pages[offset/pageOffsetCount], uint16(offset)
	if len(page) == pageWordCount {
		setBit(page, member)
		return
	}
	index, isFound := slices.BinarySearch(page, member)
	if isFound {
		return
	}
	if page == nil {
		s.freeBytes -= pageOverheadBytes
	}
	grown := slices.Insert(page, index, member)
	if len(grown) == pageWordCount {
		grown = buildBitmap(grown)
	}
	s.freeBytes -= 2 * (cap(grown) - cap(page))
	s.pages[offset/pageOffsetCount] = grown
}

func setBit(bitmap []uint16, member uint16) { bitmap[member/16] |= 1 << (member % 16) }

func buildBitmap(members []uint16) []uint16 {
	bitmap := make([]uint16, pageWordCount)
	for _, member := range members {
		setBit(bitmap, member)
	}
	return bitmap
}
