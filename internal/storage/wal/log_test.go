package wal

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func ignorePayload(uint64, []byte) error { return nil }

// readLog replays like Open, without its syncs.
func readLog(fs vfs.FS, directory string, replay func(sequence uint64, payload []byte) error) error {
	l := &Log{ring: ring{fs: fs, directory: directory}}
	return errors.Join(l.recoverState(replay), l.Close())
}

func createLog(t testing.TB, fs vfs.FS, directory string, geometry Geometry) *Log {
	require.NoError(t, Create(fs, directory, geometry))
	log, err := Open(fs, directory, ignorePayload)
	require.NoError(t, err)
	return log
}

func appendPayload(t testing.TB, log *Log, payload []byte, releaseBefore uint64) vfs.Usage {
	usage, err := log.Append(payload, releaseBefore)
	require.NoError(t, err)
	return usage
}

// newFilledLog returns a log whose payloads 1 to 10 take one page each, in files 0 to 2.
func newFilledLog(t testing.TB) (*memfs.FS, *Log) {
	fs := memfs.New(1)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 4})
	for index := range 10 {
		appendPayload(t, log, []byte{byte(index)}, 0)
	}
	return fs, log
}

func TestRecoveryTable(t *testing.T) {
	const lastPosition = 10 * pageBytes
	garbage := vfs.NewBuffer(pageBytes)
	copy(garbage, bytes.Repeat([]byte{0xa5}, pageBytes))
	removeFile := func(name string) func(*memfs.FS, *Log) {
		return func(fs *memfs.FS, _ *Log) { require.NoError(t, fs.Remove("/wal/"+name)) }
	}
	overwrite := func(position int64, page []byte) func(*memfs.FS, *Log) {
		return func(fs *memfs.FS, log *Log) { overwritePage(t, fs, log, position, page) }
	}
	for _, test := range []struct {
		name          string
		change        func(*memfs.FS, *Log)
		expectedErr   error
		readableCount int
		intactCount   int
	}{
		{"intact", func(*memfs.FS, *Log) {}, nil, 10, 10},
		{"last write never arrived", overwrite(lastPosition, vfs.NewBuffer(pageBytes)), nil, 9, 9},
		{"garbage in unused space", overwrite(lastPosition+3*pageBytes, garbage), nil, 10, 10},
		{"garbage over last record", overwrite(lastPosition, garbage), vfs.ErrDamaged, 9, 9},
		{"garbage over first page of last file", overwrite(8*pageBytes, garbage), vfs.ErrDamaged, 7, 9},
		{"garbage over middle record", overwrite(5*pageBytes, garbage), vfs.ErrDamaged, 4, 9},
		{"first file missing", removeFile("000000.wal"), vfs.ErrDamaged, 0, 7},
		{"middle file missing", removeFile("000001.wal"), vfs.ErrDamaged, 3, 6},
		{"last file missing", removeFile("000002.wal"), vfs.ErrDamaged, 7, 7},
		{"manifest missing", removeFile(manifestName), vfs.ErrDamaged, 0, 10},
		{"last file truncated", func(fs *memfs.FS, _ *Log) {
			require.NoError(t, fs.TruncateFile("/wal/000002.wal", 2*pageBytes))
		}, vfs.ErrDamaged, 9, 9},
		{"bit flip in last record", func(fs *memfs.FS, _ *Log) {
			require.NoError(t, fs.FlipBit("/wal/000002.wal", 8*(2*pageBytes+20)))
		}, vfs.ErrDamaged, 9, 9},
		{"directory missing", func(fs *memfs.FS, _ *Log) { require.NoError(t, fs.Rename("/wal", "/moved")) }, vfs.ErrDamaged, 0, 0},
		{"newer format", func(fs *memfs.FS, log *Log) {
			require.NoError(t, vfs.WriteSmallFile(fs, log.ring.getManifestPath(), []byte{formatVersion + 1}))
		}, vfs.ErrNewerFormat, 0, 0},
		{"read error", func(fs *memfs.FS, _ *Log) {
			fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
				return map[memfs.Operation]error{memfs.Read: syscall.EIO}[operation]
			})
		}, syscall.EIO, 0, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			fs, log := newFilledLog(t)
			test.change(fs, log)
			before := fs.GetUsage()
			var result replayed
			require.ErrorIs(t, readLog(fs, testDirectory, result.add), test.expectedErr)
			require.Len(t, result.payloads, test.readableCount)
			var salvaged replayed
			require.Equal(t, test.intactCount == 0, SalvagePayloads(fs, testDirectory, salvaged.add) != nil)
			require.Len(t, salvaged.payloads, test.intactCount)
			after := fs.GetUsage()
			after.ReadBytes = before.ReadBytes
			require.Equal(t, before, after, "reading must not write or sync")
			_, err := Open(fs, testDirectory, ignorePayload)
			require.ErrorIs(t, err, test.expectedErr)
		})
	}
}

func TestSalvageReadsReleasedPayloadsAndPassesDamage(t *testing.T) {
	fs := memfs.New(1)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 4})
	for range 20 {
		appendPayload(t, log, make([]byte, 2*pageBytes), log.GetLastSequence()+1) // three pages each
	}
	overwritePage(t, fs, log, log.end-8*pageBytes, vfs.NewBuffer(pageBytes))
	var result replayed
	require.NoError(t, SalvagePayloads(fs, testDirectory, result.add))
	require.Equal(t, []uint64{16, 17, 19, 20}, result.sequences)

	appendPayload(t, log, nil, 0) // starts the next file
	result = replayed{}
	require.NoError(t, SalvagePayloads(fs, testDirectory, result.add))
	require.Equal(t, []uint64{17, 19, 20, 21}, result.sequences)
}

func TestSteadyStateOnlyWritesAndWorksOnFullDisk(t *testing.T) {
	fs, _ := newFilledLog(t)
	fs.SetCapacity(0)
	log, err := Open(fs, testDirectory, ignorePayload)
	require.NoError(t, err)
	operationCounts := map[memfs.Operation]int{}
	fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		operationCounts[operation]++
		return nil
	})
	for range 100 {
		usage := appendPayload(t, log, []byte("payload"), log.GetLastSequence())
		require.Equal(t, vfs.Usage{WrittenBytes: pageBytes, SyncCount: 1}, usage)
	}
	require.Equal(t, map[memfs.Operation]int{memfs.Write: 100}, operationCounts)

	for log.GetFreeBytes() > 0 {
		appendPayload(t, log, nil, 0)
	}
	_, err = log.Append(nil, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	fs.SetCapacity(1 << 20)
	appendPayload(t, log, nil, 0)
}

// The payloads hold the exact sectors of records at later positions, at every possible shift.
func TestPayloadThatLooksLikeRecordsIsNeverReplayed(t *testing.T) {
	for shift := range sectorBytes {
		fs := memfs.New(1)
		log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 2})
		forged := make([]byte, shift+3*pageBytes)
		var encoder recordEncoder
		encoder.reset(9*pageBytes, recordHeader{sequence: 6, releaseBefore: 6, releasePosition: 9 * pageBytes}, nil)
		encoder.encodeSectors(forged[shift:])
		appendPayload(t, log, forged, 0)
		for log.end < 9*pageBytes {
			appendPayload(t, log, nil, log.GetLastSequence()+1)
		}
		reopened, err := Open(fs, testDirectory, ignorePayload)
		require.NoError(t, err)
		require.Equal(t, log.GetLastSequence(), reopened.GetLastSequence())
	}
}

func TestOpenReadsLiveDataAndOneMoreFile(t *testing.T) {
	const fileBytes, payloadBytes, liveCount = 2 << 20, 60000, 100
	fs := memfs.New(1)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: fileBytes, FileCount: 12})
	for sequence := range uint64(500) {
		appendPayload(t, log, make([]byte, payloadBytes), max(sequence+2, liveCount)-liveCount)
	}
	before, readCount := fs.GetUsage().ReadBytes, 0
	fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			readCount++
		}
		return nil
	})
	var result replayed
	require.NoError(t, readLog(fs, testDirectory, result.add))
	require.Len(t, result.payloads, liveCount)
	require.Less(t, fs.GetUsage().ReadBytes-before, log.end-log.last.releasePosition+fileBytes*5/4)
	require.Less(t, readCount, 32)
}

func TestOpenReadsTheNewestFileOnce(t *testing.T) {
	const fileBytes = 2 << 20
	fs := memfs.New(1)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: fileBytes, FileCount: 4})
	for log.end < fileBytes*19/10 {
		appendPayload(t, log, make([]byte, 60000), 0)
	}
	before := fs.GetUsage().ReadBytes
	require.NoError(t, readLog(fs, testDirectory, ignorePayload))
	require.Less(t, fs.GetUsage().ReadBytes-before, int64(2*fileBytes+16*pageBytes))
}

func TestCreateReplacesLargerLog(t *testing.T) {
	fs, _ := newFilledLog(t)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 1})
	appendPayload(t, log, make([]byte, 7*pageBytes), 0)
	var result replayed
	require.NoError(t, readLog(fs, testDirectory, result.add))
	require.Equal(t, []uint64{1}, result.sequences)
}

func TestLogOnOperatingSystemFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "wal")
	log := createLog(t, vfs.NewOS(), directory, Geometry{FileBytes: 1 << 20, FileCount: 1})
	large := bytes.Repeat([]byte("0123456789"), 300_000)
	appendPayload(t, log, []byte("released"), 0)
	appendPayload(t, log, large, 2)
	_, err := log.Append(make([]byte, MaxPayloadBytes+1), 0)
	require.ErrorIs(t, err, ErrPayloadTooLarge)
	require.NoError(t, log.Close())
	var result replayed
	log, err = Open(vfs.NewOS(), directory, result.add)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.Equal(t, replayed{[]uint64{2}, []string{string(large)}}, result)
}

// FuzzOpen overwrites bytes of one sector and repairs its checksum, so that the input reaches the decoders.
func FuzzOpen(f *testing.F) {
	original, log := newFilledLog(f)
	f.Add(uint8(10), uint8(0), uint8(36), []byte{0xff, 0xff}, log.ring.encodeManifest())
	f.Add(uint8(3), uint8(2), uint8(4), []byte{0, 0xf0, 1}, log.ring.encodeManifest())
	f.Fuzz(func(t *testing.T, pageIndex, sectorIndex, offset uint8, patch, manifest []byte) {
		fs, position := original.Clone(), int64(pageIndex%16)*pageBytes
		page := vfs.NewBuffer(pageBytes)
		fileNumber, fileOffset := log.ring.locate(position)
		_, err := log.ring.files[fileNumber].ReadAt(page, fileOffset)
		require.NoError(t, err)
		sector := page[int(sectorIndex%8)*sectorBytes:][:sectorBytes]
		copy(sector[4+int(offset):], patch)
		sealSector(sector)
		overwritePage(t, fs, log, position, page)
		require.NoError(t, vfs.WriteSmallFile(fs, log.ring.getManifestPath(), manifest))
		_, _ = Open(fs, testDirectory, func(sequence uint64, payload []byte) error {
			require.Equal(t, []byte{byte(sequence - 1)}, payload)
			return nil
		})
	})
}

// BenchmarkAppend measures the disk under the temporary directory, in the first pass over the ring
// and in later ones.
func BenchmarkAppend(b *testing.B) {
	for _, isRecycled := range []bool{false, true} {
		b.Run(fmt.Sprintf("recycled=%t", isRecycled), func(b *testing.B) {
			log := createLog(b, vfs.NewOS(), b.TempDir(), Geometry{})
			for isRecycled && log.end < defaultFileBytes*DefaultFileCount {
				appendPayload(b, log, make([]byte, 4<<20), log.GetLastSequence())
			}
			payload := make([]byte, 15000)
			for b.Loop() {
				appendPayload(b, log, payload, log.GetLastSequence())
			}
			require.NoError(b, log.Close())
		})
	}
}

// BenchmarkReplay replays 64 MiB.
func BenchmarkReplay(b *testing.B) {
	directory := b.TempDir()
	log := createLog(b, vfs.NewOS(), directory, Geometry{})
	for range 1024 {
		appendPayload(b, log, make([]byte, 64<<10), 0)
	}
	require.NoError(b, log.Close())
	for b.Loop() {
		require.NoError(b, readLog(vfs.NewOS(), directory, ignorePayload))
	}
}

// A replica's base holds every batch that its segments lack, which can be more than 256 MiB.
func TestPayloadAbove256MiB(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 265 MiB")
	}
	const payloadBytes = 257 << 20
	directory := filepath.Join(t.TempDir(), "wal")
	log := createLog(t, vfs.NewOS(), directory, Geometry{FileBytes: 32 << 20, FileCount: 1})
	appendPayload(t, log, make([]byte, payloadBytes), 0)
	require.NoError(t, log.Close())
	replayedBytes := 0
	require.NoError(t, readLog(vfs.NewOS(), directory, func(_ uint64, payload []byte) error {
		replayedBytes += len(payload)
		return nil
	}))
	require.Equal(t, payloadBytes, replayedBytes)
}
