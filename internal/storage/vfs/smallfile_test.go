package vfs

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

// sealSmallFile adds the magic and a correct checksum to body.
func sealSmallFile(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte(smallFileMagic), crc32.Checksum(body, castagnoliTable)), body...)
}

func TestNewerSmallFileIsRefused(t *testing.T) {
	_, err := decodeSmallFile(sealSmallFile([]byte{smallFileVersion + 1, 0, 0, 0, 0, 0, 0, 0}), smallFileVersion)
	require.ErrorIs(t, err, ErrNewerFormat)
}

func FuzzDecodeSmallFile(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 0, 0, 0, 'o', 'k', 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		if content, err := decodeSmallFile(sealSmallFile(body), smallFileVersion); err == nil {
			require.Equal(t, body[8:][:binary.LittleEndian.Uint32(body[4:])], content)
		}
	})
}
