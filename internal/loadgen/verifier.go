package loadgen

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
)

// readPass is one reader of the whole run.
type readPass int

const (
	tailPass readPass = iota
	finalPass
	passCount
)

var passNames = [passCount]string{"tailing consumer", "final read"}

// cell is all that the verifier keeps per record: flags, and the low bits of its offset relative to the
// group's first offset of the run. The acknowledgement and the reads come in any order; the first stores
// the offset and the others compare.
type cell uint32

const (
	offsetMask     cell = 1<<27 - 1
	hasOffset      cell = 1 << 27
	isAcknowledged cell = 1 << 28
	isRefused      cell = 1 << 29
	firstReadFlag  cell = 1 << 30 // followed by one flag for each further pass

	cellsPerChunk   = 128
	maxExampleCount = 20
)

func (p readPass) getFlag() cell { return firstReadFlag << p }

// keyLedger holds a key's cells by sequence, in chunks so that growth never copies them.
type keyLedger struct {
	chunks    []*[cellsPerChunk]cell
	sentCount uint32
	readEnd   [passCount]uint32 // the highest sequence read, plus 1
	fileKeys  []uint32          // by sequence: the index of the key that the payload file gave the record
}

// fileKey is a key of a payload file.
type fileKey struct {
	cursors *fileCursors
	index   uint32
}

func (k *keyLedger) getCell(sequence uint32) *cell {
	return &k.chunks[sequence/cellsPerChunk][sequence%cellsPerChunk]
}

// groupLedger's mutex also guards the ledgers of the group's keys.
type groupLedger struct {
	mutex       sync.Mutex
	startOffset int64
	nextOffset  [passCount]int64
	// readOffsets has one bit per offset that a pass returned. Compaction leaves the offset of a removed
	// record empty, while a lost record's offset is taken by another.
	readOffsets [passCount][]uint64
	// fileKeyOffsets has the highest offset that a pass returned for each key of a payload file.
	fileKeyOffsets [passCount]map[fileKey]int64
	keyBuffer      []byte
	// The last log start that the final read has met, and the size of the values from there on.
	finalStart, finalBytes int64
}

type verifier struct {
	config         *Config
	run            uint32
	groups         []groupLedger
	keys           [][]keyLedger  // by workload and key
	fileCursors    []*fileCursors // by workload
	ignoreOutcomes atomic.Bool

	mutex        sync.Mutex
	verification Verification
}

func newVerifier(config *Config, run uint32, startOffsets []int64, cursors []*fileCursors) *verifier {
	v := &verifier{config: config, run: run, fileCursors: cursors, groups: make([]groupLedger, len(startOffsets))}
	v.verification.Violations = map[Violation]int64{}
	for group, offset := range startOffsets {
		v.groups[group].startOffset = offset
		v.groups[group].nextOffset = [passCount]int64{offset, offset}
		v.groups[group].fileKeyOffsets = [passCount]map[fileKey]int64{{}, {}}
	}
	for _, workload := range config.Workloads {
		v.keys = append(v.keys, make([]keyLedger, workload.KeyCount))
	}
	return v
}

func (v *verifier) getGroup(id recordID) int { return v.config.Workloads[id.workload].getGroup(id.key) }

func (v *verifier) lockLedgers(id recordID) (*groupLedger, *keyLedger) {
	group := &v.groups[v.getGroup(id)]
	group.mutex.Lock()
	return group, &v.keys[id.workload][id.key]
}

func (v *verifier) report(violation Violation, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.verification.Violations[violation]++
	if len(v.verification.Examples) < maxExampleCount {
		v.verification.Examples = append(v.verification.Examples, string(violation)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (v *verifier) describe(id recordID) string {
	return fmt.Sprintf("group %d workload %s key %d sequence %d", v.getGroup(id), v.config.Workloads[id.workload].Name, id.key, id.sequence)
}

func (v *verifier) recordSend(first recordID, recordCount, filePosition int) {
	group, key := v.lockLedgers(first)
	defer group.mutex.Unlock()
	key.sentCount = first.sequence + uint32(recordCount)
	for len(key.chunks)*cellsPerChunk < int(key.sentCount) {
		key.chunks = append(key.chunks, new([cellsPerChunk]cell))
	}
	if cursors := v.fileCursors[first.workload]; cursors != nil && v.config.IsCompacted {
		for index := range recordCount {
			key.fileKeys = append(key.fileKeys, cursors.getKeyIndex(v.getGroup(first), filePosition+index))
		}
	}
}

// getFileKey returns false for a generated payload, and for a topic without compaction. The group's mutex is held.
func (v *verifier) getFileKey(id recordID) (fileKey, bool) {
	indexes := v.keys[id.workload][id.key].fileKeys
	if indexes == nil {
		return fileKey{}, false
	}
	return fileKey{v.fileCursors[id.workload], indexes[id.sequence]}, true
}

// ignoreLaterOutcomes is called before the end offsets are fetched: a record that is acknowledged after
// that may lie beyond them, and stays uncertain.
func (v *verifier) ignoreLaterOutcomes() { v.ignoreOutcomes.Store(true) }

func (v *verifier) recordAcknowledgement(id recordID, recordCount int, baseOffset int64) {
	if v.ignoreOutcomes.Load() {
		return
	}
	group, key := v.lockLedgers(id)
	defer group.mutex.Unlock()
	for index := range int64(recordCount) {
		state := key.getCell(id.sequence)
		*state |= isAcknowledged
		if baseOffset != UnknownOffset {
			v.matchOffset(group, state, id, baseOffset+index, "acknowledgement")
		}
		id.sequence++
	}
}

func (v *verifier) recordRefusal(first recordID, recordCount int) {
	group, key := v.lockLedgers(first)
	defer group.mutex.Unlock()
	for index := range uint32(recordCount) {
		*key.getCell(first.sequence + index) |= isRefused
	}
}

func (v *verifier) matchOffset(group *groupLedger, state *cell, id recordID, offset int64, witness string) {
	relative := cell(offset-group.startOffset) & offsetMask
	if *state&hasOffset == 0 {
		*state |= hasOffset | relative
	} else if known := *state & offsetMask; known != relative {
		v.report(WrongOffset, "%s: the %s has offset %d, but it was seen at offset %d before",
			v.describe(id), witness, offset, group.startOffset+int64(known))
	}
}

func (v *verifier) recordRead(pass readPass, groupIndex int, offset int64, record identifiedRecord) {
	group := &v.groups[groupIndex]
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if offset < group.nextOffset[pass] {
		v.report(Reordered, "group %d: the %s got offset %d after offset %d", groupIndex, passNames[pass], offset, group.nextOffset[pass]-1)
	}
	if pass == finalPass {
		if offset != group.nextOffset[pass] && (group.finalBytes == 0 || !v.config.IsCompacted) {
			group.finalStart, group.finalBytes = offset, 0
		}
		group.finalBytes += int64(len(record.Value))
	}
	group.nextOffset[pass] = offset + 1
	if relative := offset - group.startOffset; v.config.IsCompacted && relative >= 0 && relative <= int64(offsetMask) {
		for int64(len(group.readOffsets[pass])) <= relative/64 {
			group.readOffsets[pass] = append(group.readOffsets[pass], 0)
		}
		group.readOffsets[pass][relative/64] |= 1 << (relative % 64)
	}
	if !record.isOwn {
		return // another writer's record; if it is a damaged one of this run, that one is reported as lost
	}
	id := record.id
	if !record.isIntact || !v.isExpected(id, groupIndex, record.Key) {
		v.report(Corrupted, "group %d offset %d: the %s got a record that was not sent to this group, with key %q",
			groupIndex, offset, passNames[pass], record.Key)
		return
	}
	key := &v.keys[id.workload][id.key]
	state := key.getCell(id.sequence)
	if *state&pass.getFlag() != 0 {
		v.report(Duplicated, "%s: the %s got it again at offset %d", v.describe(id), passNames[pass], offset)
		return
	}
	*state |= pass.getFlag()
	if id.sequence < key.readEnd[pass] {
		v.report(Reordered, "%s: the %s got it at offset %d, after sequence %d", v.describe(id), passNames[pass], offset, key.readEnd[pass]-1)
	}
	key.readEnd[pass] = max(key.readEnd[pass], id.sequence+1)
	v.matchOffset(group, state, id, offset, passNames[pass])
	if recordKey, ok := v.getFileKey(id); ok {
		group.fileKeyOffsets[pass][recordKey] = offset
	}
}

// isExpected reports whether id was sent to the group with this key. The group's mutex is held.
func (v *verifier) isExpected(id recordID, groupIndex int, key []byte) bool {
	if id.workload >= len(v.keys) || id.key >= len(v.keys[id.workload]) || v.getGroup(id) != groupIndex ||
		id.sequence >= v.keys[id.workload][id.key].sentCount {
		return false
	}
	if v.fileCursors[id.workload] != nil {
		return true // identifyRecord has compared the key
	}
	group := &v.groups[groupIndex]
	group.keyBuffer = appendKey(group.keyBuffer[:0], &v.config.Workloads[id.workload], v.run, id)
	return key == nil || bytes.Equal(key, group.keyBuffer)
}

// getVerification checks every record, once the reads have ended.
func (v *verifier) getVerification(hasTail bool) *Verification {
	for workload := range v.keys {
		for key := range v.keys[workload] {
			v.checkKey(recordID{workload: workload, key: key}, hasTail)
		}
	}
	return &v.verification
}

func (v *verifier) checkKey(id recordID, hasTail bool) {
	group, key := v.lockLedgers(id)
	defer group.mutex.Unlock()
	totals := &v.verification
	for ; id.sequence < key.sentCount; id.sequence++ {
		state := *key.getCell(id.sequence)
		wasRead := state&(tailPass.getFlag()|finalPass.getFlag()) != 0
		switch {
		case state&isAcknowledged != 0:
			totals.AcknowledgedCount++
		case state&isRefused != 0:
			totals.RefusedCount++
			if wasRead {
				v.report(RefusedButWritten, "%s is at offset %d", v.describe(id), group.startOffset+int64(state&offsetMask))
			}
			continue
		default:
			totals.UncertainCount++
			// A record that a consumer has seen is committed, so it must stay.
			if state&tailPass.getFlag() != 0 && state&finalPass.getFlag() == 0 && !v.isSuperseded(finalPass, id, state) {
				v.report(Lost, "%s was delivered to the tailing consumer, but is missing from the final read", v.describe(id))
			}
			continue
		}
		if !wasRead {
			totals.NeverReadCount++
		}
		for pass := range passCount {
			if state&pass.getFlag() != 0 || (pass == tailPass && !hasTail) {
				continue
			}
			if !v.isSuperseded(pass, id, state) {
				v.report(Lost, "%s, acknowledged at offset %d, is missing from the %s",
					v.describe(id), group.startOffset+int64(state&offsetMask), passNames[pass])
				break
			}
			if pass == finalPass {
				totals.CompactedCount++
			}
		}
	}
}

// hasReadSuccessor reports whether a pass returned a later record with the same key.
func (v *verifier) hasReadSuccessor(pass readPass, id recordID, state cell) bool {
	recordKey, ok := v.getFileKey(id)
	if !ok {
		return id.sequence < v.keys[id.workload][id.key].readEnd[pass]
	}
	// Several producers write each key of a file, so only offsets order its records. A cell without an offset has 0.
	group := &v.groups[v.getGroup(id)]
	return group.fileKeyOffsets[pass][recordKey] > group.startOffset+int64(state&offsetMask)
}

// isSuperseded reports whether compaction or retention explains that a pass did not return a record.
func (v *verifier) isSuperseded(pass readPass, id recordID, state cell) bool {
	if pass == finalPass && v.isDeleted(id, state) {
		return true
	}
	if !v.config.IsCompacted || v.config.Workloads[id.workload].DistinctKeys || !v.hasReadSuccessor(pass, id, state) {
		return false
	}
	group := &v.groups[v.getGroup(id)]
	if state&hasOffset == 0 || group.nextOffset[pass]-group.startOffset > int64(offsetMask) {
		return true // the cell does not determine the offset
	}
	relative := int(state & offsetMask)
	return relative/64 < len(group.readOffsets[pass]) && group.readOffsets[pass][relative/64]&(1<<(relative%64)) == 0
}

// isDeleted reports whether retention by size explains that the final read began after a record.
func (v *verifier) isDeleted(id recordID, state cell) bool {
	group := &v.groups[v.getGroup(id)]
	return v.config.RetentionBytes > 0 && group.finalBytes >= v.config.RetentionBytes/2 && state&hasOffset != 0 &&
		group.startOffset+int64(state&offsetMask) < group.finalStart
}
