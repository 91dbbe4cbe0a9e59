package batch

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmbeddedChecksumIsFoundAtAnyPosition(t *testing.T) {
	payload := []byte("speed=074")
	frame := binary.LittleEndian.AppendUint32(slices.Clone(payload), crc32.Checksum(payload, castagnoliTable))
	for _, paddingBytes := range []int{0, 1, 7, 500} {
		padding := make([]byte, paddingBytes)
		field := slices.Concat(padding, frame, padding)
		for _, expected := range []bool{true, false} {
			for _, record := range []Record{{Key: field}, {Value: field}, {Headers: []Header{{Key: "frame", Value: field}}}} {
				require.Equal(t, expected, Build([]Record{{Value: payload}, record, {Value: payload}}).MayEmbedChecksum())
			}
			field[paddingBytes]++
		}
	}
}
