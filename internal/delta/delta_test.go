package delta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildPosition(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"vehicle_id":%d,"latitude":%.6f,"longitude":%.6f,"driver_state":%q,"speed_kmh":%d,"firmware":"4.18.2"}`,
		random.IntN(1000), 50+random.Float64(), random.NormFloat64(), []string{"driving", "off"}[random.IntN(2)], random.IntN(130))
}

func buildLogLine(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "level=INFO message='the shipment has left the depot' shipment=%d duration=%dms", random.Uint32(), random.IntN(900))
}

func buildRandom(random *rand.Rand) []byte {
	raw := make([]byte, 200)
	for i := range raw {
		raw[i] = byte(random.Uint32())
	}
	return raw
}

// compressStream checks each encoding, and returns the stored size as a share of the inputs' size.
func compressStream(t *testing.T, c *Compressor, count int, builders ...func(*rand.Rand) []byte) float64 {
	random, rawBytes, storedBytes := rand.New(rand.NewPCG(1, uint64(count))), 0, 0
	for i := range count {
		raw := builders[i%len(builders)](random)
		stored, dictionary := c.Compress(raw, c.PrepareDraft(raw))
		if stored == nil {
			stored = raw
		} else {
			decoded, err := NewDictionary(dictionary.GetContent()).Decode(stored)
			require.NoError(t, err)
			require.Equal(t, raw, decoded)
		}
		rawBytes, storedBytes = rawBytes+len(raw), storedBytes+len(stored)
	}
	return float64(storedBytes) / float64(rawBytes)
}

func TestSimilarInputsShrink(t *testing.T) {
	require.Less(t, compressStream(t, &Compressor{}, 2000, buildPosition), 0.4)
	require.Less(t, compressStream(t, &Compressor{}, 2000, buildPosition, buildLogLine), 0.4, "two shapes")
}

func TestDictionaryFollowsTheStream(t *testing.T) {
	var c Compressor
	compressStream(t, &c, 20, buildPosition)
	compressStream(t, &c, 2*sampleCount, buildLogLine)
	require.Less(t, compressStream(t, &c, 20, buildLogLine), 0.4)
	require.InDelta(t, 1, compressStream(t, &c, 2*sampleCount, buildRandom), 0)
	require.Nil(t, c.index.Load(), "random inputs are not encoded")
	require.Empty(t, c.samples)
	compressStream(t, &c, dictionaryPeriod+sampleCount, buildPosition)
	require.Less(t, compressStream(t, &c, 20, buildPosition), 0.4)
}

func TestDraftIsUsedOnlyWithItsBodyAndDictionary(t *testing.T) {
	for name, change := range map[string]func(*Compressor, []byte){
		"head":       func(_ *Compressor, raw []byte) { raw[headBytes-1]++ },
		"body":       func(_ *Compressor, raw []byte) { raw[headBytes]++ },
		"dictionary": func(c *Compressor, _ []byte) { c.Reset(); compressStream(t, c, 30, buildPosition) },
	} {
		var c Compressor
		compressStream(t, &c, 20, buildPosition)
		raw := buildPosition(rand.New(rand.NewPCG(1, 2)))
		draft := c.PrepareDraft(raw)
		change(&c, raw)
		encoded, dictionary := c.Compress(raw, draft)
		decoded, err := dictionary.Decode(encoded)
		require.NoError(t, err, name)
		require.Equal(t, raw, decoded, name)
		require.Equal(t, name == "head", &encoded[len(encoded)-1] == &draft.buffer[len(draft.buffer)-1], name)
	}
}

func TestDamageAndWrongDictionaryGiveNoWrongOutput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	x, raw := newIndex(buildPosition(random)), buildPosition(random)
	encoded := x.encodeBody(raw, len(raw)).addHead(raw)
	require.NotNil(t, encoded)
	_, err := NewDictionary(bytes.ToUpper(x.dictionary.GetContent())).Decode(encoded)
	require.ErrorIs(t, err, ErrMalformed)
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if decoded, err := x.dictionary.Decode(damaged); err == nil {
			require.Equal(t, raw, decoded, "bit %d", bit)
		}
		_, err := x.dictionary.Decode(encoded[:bit/8])
		require.ErrorIs(t, err, ErrMalformed)
	}
}

// editRandomly returns parts of content, mostly in order, between digits and other bytes.
func editRandomly(random *rand.Rand, content []byte) (edited []byte) {
	for position := 0; position < len(content) && len(edited) < 1000; {
		end := min(position+random.IntN(80), len(content))
		edited = append(edited, content[position:end]...)
		inserted := [][]byte{buildRandom(random), bytes.Repeat([]byte("-0.7"), 10)}[random.IntN(2)]
		edited = append(edited, inserted[:random.IntN(1+random.IntN(40))]...)
		position = max(end+random.IntN(24)-8, 0)
	}
	return edited
}

// The test bypasses the encoder's verification, which would hide a defect.
func FuzzRoundTrip(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	f.Add(buildPosition(random), buildPosition(random))
	f.Add(buildRandom(random), buildRandom(random))
	f.Add(make([]byte, 2*MaxDictionaryBytes), make([]byte, MaxRawBytes))
	f.Add(bytes.Repeat([]byte("12 apples"), 8), append(bytes.Repeat([]byte("7"), MaxRawBytes-7), " apples"...))
	for range 300 {
		content := slices.Concat(buildPosition(random), buildLogLine(random))
		f.Add(content, editRandomly(random, content))
	}
	e := new(encoder)
	f.Fuzz(func(t *testing.T, content, raw []byte) {
		if !isSupported(raw) || !isSupported(content) {
			return
		}
		x := newIndex(content)
		var encodings [2][]byte
		for i, stale := range []byte{0, '5'} {
			copy(e.input[len(raw):], bytes.Repeat([]byte{stale}, 4*paddingBytes))
			e.findOperations(x, raw)
			encodings[i] = Draft{x, hashBody(raw), e.buildBody(MaxRawBytes)}.addHead(raw)
		}
		require.Equal(t, encodings[0], encodings[1], "the encoding depends on an earlier input")
		if encodings[0] != nil {
			decoded, err := x.dictionary.Decode(encodings[0])
			require.NoError(t, err)
			require.True(t, bytes.Equal(raw, decoded))
		}
	})
}

// No output may include bytes that an earlier input has left in the decoder, whatever the checksum.
func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	content := buildPosition(random)
	f.Add(content, newIndex(content).encodeBody(buildPosition(random), MaxRawBytes).buffer[maxPrefixBytes:])
	clean, used, stale := new(decoder), new(decoder), bytes.Repeat([]byte{0xa5}, len(buffer{}))
	f.Fuzz(func(t *testing.T, content, body []byte) {
		*clean = decoder{}
		copy(used.literals[:], stale)
		copy(used.output[:], stale)
		raw, other := clean.decodeBody(NewDictionary(content), body), used.decodeBody(NewDictionary(content), body)
		copy(used.output[:headBytes], clean.output[:]) // Decode overwrites the head
		require.Equal(t, raw, other)
		require.LessOrEqual(t, len(raw), MaxRawBytes)
	})
}
