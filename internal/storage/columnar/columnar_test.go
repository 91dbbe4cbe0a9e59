package columnar

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pacelog/internal/batch"
	"pacelog/internal/storage/blockzstd"
	"pacelog/internal/wire"
)

var workloads = []struct {
	name              string
	generateValue     valueGenerator
	maxBytesPerRecord float64
}{
	{"telemetry", generateTelemetry, 7},
	{"orders", generateOrder, 26},
	{"protobuf", generateProtobuf, 11},
	{"random", generateRandom, 1005},
}

func checkRoundTrip(t require.TestingT, raw []byte) (encoded []byte) {
	const prefix = "prefix"
	encoded, rawBytes, err := AppendEncoded([]byte(prefix), raw, Limit{})
	require.NoError(t, err)
	require.Equal(t, len(raw), rawBytes)
	decoded, err := AppendDecoded([]byte(prefix), encoded[len(prefix):], rawBytes)
	require.NoError(t, err)
	require.True(t, prefix+string(raw) == string(decoded))
	return encoded[len(prefix):]
}

func TestSizeIsNearEntropy(t *testing.T) {
	const recordCount = 1600
	for _, workload := range workloads {
		for _, recordsPerBatch := range []int{1, 16} {
			for _, hasHeaders := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/records=%d/headers=%t", workload.name, recordsPerBatch, hasHeaders), func(t *testing.T) {
					raw, _ := generateLog(workload.generateValue, recordCount, recordsPerBatch, hasHeaders)
					require.LessOrEqual(t, float64(len(checkRoundTrip(t, raw)))/recordCount, workload.maxBytesPerRecord)
				})
			}
		}
	}
}

func TestArbitraryBatchesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		checkRoundTrip(t, generateArbitraryLog(random, rapid.IntRange(0, 300).Draw(t, "batchCount")))
	})
}

func TestColumnsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		writer := columnEncoder{contextCount: 1 + random.IntN(9)}
		numbers := make([]sample, random.IntN(2<<random.IntN(12)))
		references, indexes := slices.Clone(numbers), map[uint64]uint64{}
		shift, spread, multiplier := random.IntN(65), 1+random.IntN(64), pickOne(random, 1, 1000, random.Uint64())
		sums, isCumulative := make([]uint64, writer.contextCount), random.IntN(2) == 0
		for index := range numbers {
			context := random.IntN(writer.contextCount)
			value := sums[context] + decodeZigzag(random.Uint64()>>shift>>random.IntN(spread))*multiplier
			if isCumulative {
				sums[context] = value
			}
			if _, isKnown := indexes[value]; !isKnown {
				indexes[value] = uint64(len(indexes))
			}
			numbers[index] = sample{value: value, context: uint16(context)}
			references[index] = sample{value: indexes[value], context: uint16(context)}
		}
		writer.writeNumbers(numbers)
		writer.writeReferences(references)
		reader := columnDecoder{contextCount: writer.contextCount, valueBudget: writer.valueCount}
		reader.setInput(writer.getBytes())
		numberColumn, referenceColumn := reader.readNumbers(), reader.readReferences()
		require.False(t, reader.hasFailed)
		for index, expected := range numbers {
			require.Equal(t, expected.value, numberColumn.takeNumber(int(expected.context)))
			require.Equal(t, references[index].value, referenceColumn.takeReference(int(expected.context)))
		}
	})
}

func TestSchemaLimitsKeepTheRoundTrip(t *testing.T) {
	records := make([]batch.Record, 3*maxContextCount)
	for index := range records {
		records[index].Key = fmt.Appendf(nil, "key-%d", index%(maxContextCount+100))
		records[index].Value = fmt.Appendf(nil, `{"n":%d,"a%d":1,"b%d":2,"c%d":3}`, index%(maxContextCount+100), index%50, index%2500, index)
	}
	checkRoundTrip(t, batch.Build(records))
}

func TestColumnMemoryIsBounded(t *testing.T) {
	value := "[" + strings.Repeat("0,", MaxRawBytes/2-100) + "0]"
	raw := batch.Build([]batch.Record{{Value: []byte(value)}, {Value: []byte("[1]")}})
	e := newEncoder()
	_, err := e.addBatches(raw, Limit{})
	require.NoError(t, err)
	require.Less(t, e.reset(), 3*maxStepCount)
	checkRoundTrip(t, raw)
}

// Stored blocks outlive the build that wrote them, so this file must never be regenerated. It holds raw sizes and
// encodings, each of which has the checksum of its output.
func TestStoredEncodingsStillDecode(t *testing.T) {
	content, err := os.ReadFile("testdata/format-3.bin")
	require.NoError(t, err)
	require.NotEmpty(t, content)
	for reader := (wire.Reader{Buffer: content}); len(reader.Buffer) > 0; {
		rawBytes := int(reader.GetUint())
		_, err = AppendDecoded(nil, reader.GetBytes(), rawBytes)
		require.NoError(t, err)
	}
}

func TestEncodingDoesNotDependOnEarlierInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	raw := generateArbitraryLog(random, 100)
	expected := checkRoundTrip(t, raw)
	for range 20 {
		checkRoundTrip(t, generateArbitraryLog(random, 100))
		require.Equal(t, expected, checkRoundTrip(t, raw))
	}
}

func TestLimitEndsOnlyLargeEncodings(t *testing.T) {
	for _, workload := range workloads {
		part, _ := generateLog(workload.generateValue, 100, 1, false)
		rest, _ := generateLog(workload.generateValue, 100, 2, false)
		_, rawBytes, err := AppendEncoded(nil, slices.Concat(part, rest), Limit{Ends: []int{len(part)}, EncodedBytes: len(part)})
		require.NoError(t, err)
		require.Equal(t, workload.name == "random", rawBytes == len(part), workload.name)
	}
}

func TestWrongBatchChecksumIsNotRepaired(t *testing.T) {
	raw, _ := generateLog(generateTelemetry, 10, 1, false)
	raw[len(raw)-10] ^= 1
	_, _, err := AppendEncoded(nil, raw, Limit{})
	require.ErrorIs(t, err, ErrVerification)
}

func TestUnsupportedInputIsRefused(t *testing.T) {
	large := batch.Build([]batch.Record{{Value: make([]byte, MaxRawBytes)}})
	for _, raw := range [][]byte{large, large[:100], {1}} {
		_, _, err := AppendEncoded(nil, raw, Limit{})
		require.ErrorIs(t, err, ErrUnsupported)
	}
}

func TestCorruptEncodingNeverYieldsOtherBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		raw := generateArbitraryLog(random, 1+random.IntN(30))
		encoded := checkRoundTrip(t, raw)
		for range 20 {
			decoded, err := AppendDecoded(nil, corruptBytes(random, encoded), len(raw))
			if !bytes.Equal(decoded, raw) {
				require.ErrorIs(t, err, ErrMalformed)
			}
		}
	})
}

// encodeWithPlainText returns an encoding whose schema a fuzzer can change directly.
func encodeWithPlainText(t testing.TB, raw []byte) []byte {
	encoded := checkRoundTrip(t, raw)
	sections := wire.Reader{Buffer: encoded[:len(encoded)-checksumBytes]}
	var result wire.Writer
	result.PutBytes(sections.GetBytes())
	textBytes := int(sections.GetUint())
	if textBytes == 0 {
		return encoded
	}
	body, err := blockzstd.AppendDecompressed(append(result.Buffer, 0), sections.Buffer, textBytes)
	require.NoError(t, err)
	return append(body, encoded[len(encoded)-checksumBytes:]...)
}

func FuzzDecode(f *testing.F) {
	for _, workload := range workloads[:3] {
		raw, _ := generateLog(workload.generateValue, 100, 2, true)
		f.Add(encodeWithPlainText(f, raw), uint16(len(raw)))
	}
	for seed := range uint64(10) {
		raw := generateArbitraryLog(rand.New(rand.NewPCG(seed, 0)), 3)
		f.Add(encodeWithPlainText(f, raw), uint16(len(raw)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, rawBytes uint16) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decoded, err := AppendDecoded(nil, encoded, int(rawBytes))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, 8<<20+256*(uint64(rawBytes)+uint64(len(encoded))))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		} else {
			require.Len(t, decoded, int(rawBytes))
		}
	})
}

// FuzzValues takes values that are separated by 0xff bytes.
func FuzzValues(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, workload := range workloads[:3] {
		var values []byte
		for index := range 6 {
			values = append(append(values, workload.generateValue(random, index, index)...), 0xff)
		}
		f.Add(values)
	}
	f.Fuzz(func(t *testing.T, values []byte) {
		var raw []byte
		for value := range bytes.SplitSeq(values[:min(len(values), 10000)], []byte{0xff}) {
			raw = append(raw, batch.Build([]batch.Record{{Value: value}})...)
		}
		checkRoundTrip(t, raw)
	})
}

func FuzzRecords(f *testing.F) {
	raw, _ := generateLog(generateTelemetry, 3, 3, true)
	f.Add(raw)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= batch.HeaderBytes && len(data) <= 1000 {
			checkRoundTrip(t, repairBatch(bytes.Clone(data)))
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	for _, workload := range workloads {
		raw, valueBytes := generateLog(workload.generateValue, 1600, 1, false)
		encoded, buffer := checkRoundTrip(b, raw), make([]byte, 0, 2*len(raw))
		b.Run(workload.name+"/encode", func(b *testing.B) {
			b.SetBytes(int64(len(raw)))
			for b.Loop() {
				_, _, err := AppendEncoded(buffer, raw, Limit{})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(valueBytes)/float64(len(encoded)), "ratio")
		})
		b.Run(workload.name+"/decode", func(b *testing.B) {
			b.SetBytes(int64(len(raw)))
			for b.Loop() {
				_, err := AppendDecoded(buffer, encoded, len(raw))
				require.NoError(b, err)
			}
		})
	}
}

func TestMemoryOfManyHeadersAndRecordsIsBounded(t *testing.T) {
	withHeaders := batch.Record{Headers: slices.Repeat([]batch.Header{{Value: []byte{}}}, 1000)}
	for name, raw := range map[string][]byte{
		"headers":         batch.Build(slices.Repeat([]batch.Record{withHeaders}, 990)),
		"batches":         bytes.Repeat(batch.Build([]batch.Record{withHeaders}), 990),
		"records":         batch.Build(make([]batch.Record, 200_000)),
		"a single record": batch.Build([]batch.Record{{Headers: slices.Repeat(withHeaders.Headers, 990)}}),
	} {
		e := newEncoder()
		_, err := e.addBatches(raw, Limit{})
		require.NoError(t, err)
		require.Less(t, cap(e.records)+cap(e.headers)+e.reset(), 3*maxStepCount, name)
		checkRoundTrip(t, raw)
	}
}
