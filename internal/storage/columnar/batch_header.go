package columnar

import (
	"encoding/binary"
	"hash/crc32"
)

// Positions in a batch header.
const (
	lengthPosition        = 8
	leaderEpochPosition   = 12
	magicPosition         = 16
	checksumPosition      = 17
	attributesPosition    = 21
	offsetDeltaPosition   = 23
	baseTimestampPosition = 27
	maxTimestampPosition  = 35
	producerPosition      = 43 // the ID and the epoch
	sequencePosition      = 53
	recordCountPosition   = 57

	supportedMagic = 2
)

// The numbers of a batch header that are stored as differences from a prediction.
const (
	residualBaseOffset = iota
	residualSequence
	residualAttributes
	residualOffsetDelta
	residualRecordCount
	residualBaseTimestamp
	residualMaxTimestamp
	residualLeaderEpoch
	residualCount
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type headerNumbers [residualCount]uint64

func (h *headerNumbers) parseHeader(header []byte) {
	h[residualBaseOffset] = binary.BigEndian.Uint64(header)
	h[residualLeaderEpoch] = uint64(binary.BigEndian.Uint32(header[leaderEpochPosition:]))
	h[residualAttributes] = uint64(binary.BigEndian.Uint16(header[attributesPosition:]))
	h[residualOffsetDelta] = uint64(binary.BigEndian.Uint32(header[offsetDeltaPosition:]))
	h[residualBaseTimestamp] = binary.BigEndian.Uint64(header[baseTimestampPosition:])
	h[residualMaxTimestamp] = binary.BigEndian.Uint64(header[maxTimestampPosition:])
	h[residualSequence] = uint64(binary.BigEndian.Uint32(header[sequencePosition:]))
	h[residualRecordCount] = uint64(binary.BigEndian.Uint32(header[recordCountPosition:]))
}

// finishBatch completes a batch that has its producer and its records.
func (h *headerNumbers) finishBatch(data []byte) {
	binary.BigEndian.PutUint32(data[recordCountPosition:], uint32(h[residualRecordCount]))
	binary.BigEndian.PutUint64(data, h[residualBaseOffset])
	binary.BigEndian.PutUint32(data[lengthPosition:], uint32(len(data)-leaderEpochPosition))
	binary.BigEndian.PutUint32(data[leaderEpochPosition:], uint32(h[residualLeaderEpoch]))
	data[magicPosition] = supportedMagic
	binary.BigEndian.PutUint16(data[attributesPosition:], uint16(h[residualAttributes]))
	binary.BigEndian.PutUint32(data[offsetDeltaPosition:], uint32(h[residualOffsetDelta]))
	binary.BigEndian.PutUint64(data[baseTimestampPosition:], h[residualBaseTimestamp])
	binary.BigEndian.PutUint64(data[maxTimestampPosition:], h[residualMaxTimestamp])
	binary.BigEndian.PutUint32(data[sequencePosition:], uint32(h[residualSequence]))
	binary.BigEndian.PutUint32(data[checksumPosition:], crc32.Checksum(data[attributesPosition:], castagnoliTable))
}

// headerPredictor predicts a batch's header from its records and from earlier batches.
type headerPredictor struct {
	expected      headerNumbers
	nextSequences []uint32 // by producer
}

func (p *headerPredictor) reset() { *p = headerPredictor{nextSequences: p.nextSequences[:0]} }

// startBatch takes the timestamp of the first record, or the base timestamp if no record follows.
func (p *headerPredictor) startBatch(timestamp uint64) {
	p.expected[residualBaseTimestamp], p.expected[residualMaxTimestamp] = timestamp, timestamp
	p.expected[residualOffsetDelta], p.expected[residualRecordCount] = 0, 0
}

func (p *headerPredictor) addRecord(timestamp, offsetDelta uint64) {
	p.expected[residualMaxTimestamp] = uint64(max(int64(p.expected[residualMaxTimestamp]), int64(timestamp)))
	p.expected[residualOffsetDelta] = offsetDelta
	p.expected[residualRecordCount]++
}

// setProducer takes a reference of fieldProducer.
func (p *headerPredictor) setProducer(producer int) {
	for producer >= len(p.nextSequences) {
		p.nextSequences = append(p.nextSequences, 0)
	}
	p.expected[residualSequence] = uint64(p.nextSequences[producer])
}

func (p *headerPredictor) finishBatch(actual *headerNumbers, producer int) {
	offsetCount, sequence := actual[residualOffsetDelta]+1, uint32(actual[residualSequence])
	if int32(sequence) >= 0 { // a producer that is not idempotent always sends -1
		sequence += uint32(offsetCount)
	}
	p.nextSequences[producer] = sequence
	p.expected[residualBaseOffset] = actual[residualBaseOffset] + offsetCount
	p.expected[residualLeaderEpoch] = actual[residualLeaderEpoch]
	p.expected[residualAttributes] = actual[residualAttributes]
}
