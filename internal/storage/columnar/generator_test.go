package columnar

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/batch"
)

// valueGenerator returns the value of the record at index, whose key has the number device.
type valueGenerator func(random *rand.Rand, index, device int) []byte

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateBytes(random *rand.Rand, count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func generateRandom(random *rand.Rand, _, _ int) []byte { return generateBytes(random, 1000) }

func generateUUID(random *rand.Rand) string {
	id := generateBytes(random, 16)
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// generateTelemetry has about 4 bytes of entropy.
func generateTelemetry(random *rand.Rand, index, device int) []byte {
	now := time.UnixMilli(1.8e12 + int64(index)*100 + random.Int64N(64)).UTC()
	return fmt.Appendf(nil, `{"vehicle":"truck-%d","time":%q,"position":[%.5f,%.5f],"speed_kmh":%v,"door":%q,"moving":%t}`,
		device*7919, now.Format(time.RFC3339Nano), float64(device)+random.Float64()/1e3, -8.5-float64(device),
		float64(random.IntN(1000))/10, pickOne(random, "closed", "closed", "closed", "open"), device%2 == 0)
}

// generateOrder has about 21 bytes of entropy.
func generateOrder(random *rand.Rand, index, _ int) []byte {
	value := fmt.Appendf(nil, "{\n  \"id\": %q,\n  \"number\": \"A-%07d\",\n", generateUUID(random), index)
	if random.IntN(4) == 0 {
		value = fmt.Appendf(value, "  \"note\": %s,\n", pickOne(random, `null`, `"ring \"twice\"\\"`, `"caf\u00e9"`))
	}
	items := make([]string, random.IntN(4))
	for item := range items {
		items[item] = fmt.Sprintf(`{"price": %v, "count": %d}`, pickOne(random, 1999.99, 0.5, 74.25), 1+random.IntN(4))
	}
	return fmt.Appendf(value, "  \"items\": [%s],\n  \"risk\": %.2e\n}", strings.Join(items, ", "), random.Float64())
}

func appendNested(message []byte, number byte, content []byte) []byte {
	return append(binary.AppendUvarint(append(message, number<<3|wireLengthDelimited), uint64(len(content))), content...)
}

// generateProtobuf has about 8 bytes of entropy.
func generateProtobuf(random *rand.Rand, index, device int) []byte {
	position := binary.LittleEndian.AppendUint64([]byte{1<<3 | wireFixed64}, math.Float64bits(float64(5e6+index)/1e5))
	position = binary.AppendUvarint(append(position, 2<<3|wireVarint), uint64(-device))
	var counts, temperatures []byte
	for range 1 + random.IntN(8) {
		counts = binary.AppendUvarint(counts, 70000+random.Uint64N(16))
		temperatures = binary.LittleEndian.AppendUint32(temperatures, math.Float32bits(float32(200+random.IntN(64))/10))
	}
	message := appendNested([]byte{0, 0, 0, 0, 9, 0}, 1, fmt.Appendf(nil, "truck-%d", device))
	return appendNested(appendNested(appendNested(message, 2, position), 3, counts), 4, temperatures)
}

var unusualScalars = []string{
	`0`, `-0`, `-0.0`, `0.0`, `00`, `01`, `1.`, `.5`, `-`, `1.50`, `1e5`, `1E+05`, `2.5e-300`, `9223372036854775807`,
	`-9223372036854775807`, `9223372036854775808`, `18446744073709551616`, `0.000000000000000001`, `99999999`, `100000000`,
	`0.1234567`, `1234567.8`, `1.2.3`, `true`, `null`, `NaN`, `""`, `"\\"`, `"\""`, `"`, `[]`, `{}`, `"007"`, `"10:05"`,
	`"2027-02-31T23:59:59Z"`, `"2027-01-08 10:00:00.120+01:00"`, `"2225-12-31T23:59:59.999999999"`, `"1969-12-31T00:00:00"`,
	`"2027-01-08T10:00:60Z"`, `"2027-01-08T10:00:00.0123456789Z"`, `"0DEADBEEF0"`, `"0deadbeef0"`, `"99999999999999999999"`,
}

func generateScalar(random *rand.Rand, style int) string {
	switch style % 7 {
	case 0:
		return strconv.FormatInt(int64(random.Uint64())>>random.IntN(64), 10)
	case 1:
		return strconv.FormatFloat(random.NormFloat64()*100, 'f', style/7%9, 64)
	case 2:
		return strconv.FormatFloat(float64(random.IntN(2000)-1000)/math.Pow10(style/7%12), 'f', -1, 64)
	case 3:
		return strconv.Quote(generateUUID(random)[:1+style/7%36])
	case 4:
		return strconv.Quote(time.Unix(0, random.Int64()).Truncate(time.Duration(powersOfTen[style/7%10])).UTC().Format(time.RFC3339Nano))
	case 5:
		return fmt.Sprintf(`"item/%0*d"`, style/7%5, random.IntN(1500))
	}
	return pickOne(random, unusualScalars...)
}

// generateArbitraryJSON mostly takes its structure from style, so that values with equal styles share fields.
func generateArbitraryJSON(random *rand.Rand, style, depth int) string {
	if random.IntN(30) == 0 {
		style = random.IntN(1000)
	}
	if depth > 0 && (depth > 3 || style%4 > 0) {
		return generateScalar(random, style)
	}
	isArray, members := style%3 == 0, make([]string, pickOne(random, 5, 5, random.IntN(8)))
	for index := range members {
		members[index] = generateArbitraryJSON(random, (style*31+index*17+1)%1000, depth+1)
		if !isArray {
			members[index] = fmt.Sprintf(`"%s%d":%s`, strings.Repeat("m", style%50), index, members[index])
		}
	}
	if isArray {
		return "[" + strings.Join(members, ", ") + "]"
	}
	return "{" + strings.Join(members, ",") + "}"
}

func generateArbitraryProtobuf(random *rand.Rand, depth int) (message []byte) {
	for range random.IntN(5) {
		number := pickOne(random, random.NormFloat64(), float64(random.IntN(999))/100, math.Copysign(0, -1), math.NaN())
		switch tag := pickOne[byte](random, wireVarint, wireFixed64, wireFixed32) | 1<<3; tag & 7 {
		case wireVarint:
			message = binary.AppendUvarint(append(message, tag), random.Uint64()>>random.IntN(64))
		case wireFixed64:
			message = binary.LittleEndian.AppendUint64(append(message, tag), math.Float64bits(number))
		default:
			message = binary.LittleEndian.AppendUint32(append(message, tag), math.Float32bits(float32(number)))
		}
	}
	if depth == 0 {
		return appendNested(message, 2, generateBytes(random, random.IntN(200)))
	}
	return appendNested(message, 2, generateArbitraryProtobuf(random, depth-1))
}

// corruptBytes changes, removes or repeats a part of a copy of data.
func corruptBytes(random *rand.Rand, data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	position := random.IntN(len(data))
	result := append([]byte{}, data[:position]...)
	switch random.IntN(8) {
	case 0:
		return result
	case 1:
		return append(result, data[random.IntN(len(data)):]...)
	}
	return append(append(result, data[position]^1<<random.IntN(8)), data[position+1:]...)
}

func repairBatch(data []byte) []byte {
	data[magicPosition] = supportedMagic
	binary.BigEndian.PutUint32(data[lengthPosition:], uint32(len(data)-leaderEpochPosition))
	binary.BigEndian.PutUint32(data[checksumPosition:], crc32.Checksum(data[attributesPosition:], castagnoliTable))
	return data
}

// generateLog returns idempotent batches of 20 keys, and the size of their values.
func generateLog(generateValue valueGenerator, recordCount, recordsPerBatch int, hasHeaders bool) (raw []byte, valueBytes int) {
	random := rand.New(rand.NewPCG(1, 2))
	var sequences [4]int
	for offset := 0; offset < recordCount; offset += recordsPerBatch {
		records := make([]batch.Record, recordsPerBatch)
		for index := range records {
			device := random.IntN(20)
			records[index] = batch.Record{
				Timestamp: 1.8e12 + int64(offset+index)*7 + random.Int64N(4),
				Key:       fmt.Appendf(nil, "device-%d", device),
				Value:     generateValue(random, offset+index, device),
			}
			if valueBytes += len(records[index].Value); hasHeaders {
				records[index].Headers = []batch.Header{
					{Key: "content-type", Value: []byte("application/json")},
					{Key: "request", Value: fmt.Appendf(nil, "request-%d", offset+index)},
				}
			}
		}
		data, producer := batch.Build(records), random.IntN(len(sequences))
		data.SetPosition(int64(1e9+offset), 3)
		binary.BigEndian.PutUint64(data[producerPosition:], uint64(producer)*hashMultiplier>>1)
		binary.BigEndian.PutUint32(data[sequencePosition:], uint32(sequences[producer]))
		sequences[producer] += len(records)
		raw = append(raw, repairBatch(data)...)
	}
	return raw, valueBytes
}

// generateArbitraryLog returns batches that have a valid length and CRC, but otherwise any content.
func generateArbitraryLog(random *rand.Rand, batchCount int) (raw []byte) {
	style, usualSyntax, keyCount := random.IntN(1000), random.IntN(9), pickOne(random, 1, 5, 1000)
	generateValue := func() []byte {
		var value []byte
		switch pickOne(random, usualSyntax, usualSyntax, usualSyntax, random.IntN(9)) {
		case 0, 1, 2:
			value = []byte(generateArbitraryJSON(random, style, 0))
		case 3:
			value = generateArbitraryProtobuf(random, style%(maxDepth+4))
		case 4:
			value = generateProtobuf(random, len(raw), random.IntN(3))
		case 5:
			value = []byte(generateScalar(random, style))
		case 6:
			value = generateOrder(random, len(raw), 0)
		case 7:
			value = generateBytes(random, random.IntN(100))
		}
		if random.IntN(20) == 0 {
			return corruptBytes(random, value)
		}
		return value
	}
	for range batchCount {
		records := make([]batch.Record, pickOne(random, 1, 1, random.IntN(12)))
		for index := range records {
			record := &records[index]
			record.Timestamp, record.Value = int64(random.Uint64())>>(style%64), generateValue()
			if record.Key = fmt.Appendf(nil, "key-%d", random.IntN(keyCount)); random.IntN(20) == 0 {
				record.Key = generateValue()
			}
			for range pickOne(random, 0, 0, 1, 3) {
				record.Headers = append(record.Headers, batch.Header{Key: strconv.Itoa(random.IntN(15)), Value: generateValue()})
			}
		}
		data := batch.Build(records)
		if random.IntN(8) == 0 {
			data[random.IntN(min(len(data), batch.HeaderBytes+8))] = byte(random.Uint32())
		}
		raw = append(raw, repairBatch(data)...)
	}
	return raw
}
