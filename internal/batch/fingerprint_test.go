package batch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeFingerprint(t *testing.T, b Batch) Fingerprint {
	fingerprint, err := Validate(b, false)
	require.NoError(t, err)
	return fingerprint.Hash
}

func TestFingerprintIgnoresCodecAndTimestamps(t *testing.T) {
	expected := computeFingerprint(t, Build(sampleRecords))
	records := slices.Clone(sampleRecords)
	for _, c := range codecCases {
		records[0].Timestamp += 1000
		require.Equal(t, expected, computeFingerprint(t, c.build(records)), c.name)
	}
	require.True(t, expected.MayShareFirstRecord(computeFingerprint(t, Build(records[:1]))))
	require.False(t, expected.MayShareFirstRecord(computeFingerprint(t, Build(records[1:]))))
}

func TestFingerprintCoversKeysValuesAndHeaders(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	fingerprints := []Fingerprint{0}
	for _, records := range [][]Record{
		{{}}, {{Key: []byte{}}}, {{Value: []byte{}}}, {{Key: a}}, {{Key: b}}, {{Value: a}}, {{Key: a, Value: b}}, {{Key: []byte("ab")}},
		{{Headers: []Header{{Key: "a"}}}}, {{Headers: []Header{{Key: "b"}}}}, {{Headers: []Header{{Key: "a", Value: a}}}},
		{{Key: a}, {Key: b}}, {{Key: b}, {Key: a}}, {{Key: a}, {Key: a}},
	} {
		fingerprint := computeFingerprint(t, Build(records))
		require.NotContains(t, fingerprints, fingerprint, "%v", records)
		fingerprints = append(fingerprints, fingerprint)
	}
}

func TestStoredFingerprintsNeverChange(t *testing.T) {
	fingerprints, err := Validate(Build([]Record{{Key: []byte("key"), Value: []byte("first")}, {Value: []byte("second")}}), false)
	require.NoError(t, err)
	require.Equal(t, Fingerprints{Hash: 0x1320970aead, TimedHash: 0x174dffa1e29, Checksum: 0x7c0de52a90}, fingerprints)
}
