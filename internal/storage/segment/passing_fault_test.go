package segment_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// passingFaults change no stored byte. Each affects the files whose path ends with suffix.
var passingFaults = map[string]func(fs *memfs.FS, suffix string){
	"missing file": func(fs *memfs.FS, suffix string) {
		fs.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Open && strings.HasSuffix(path, suffix) {
				return syscall.ENOENT
			}
			return nil
		})
	},
	"zeros": func(fs *memfs.FS, suffix string) {
		fs.SetReadHook(func(path string, _ int64, data []byte) {
			if strings.HasSuffix(path, suffix) {
				clear(data)
			}
		})
	},
	"inverted bit in the blocks": func(fs *memfs.FS, suffix string) {
		fs.SetReadHook(func(path string, offset int64, data []byte) {
			if strings.HasSuffix(path, suffix) && offset >= 2*vfs.Alignment {
				data[100] ^= 1
			}
		})
	},
}

func endFaults(fs *memfs.FS) {
	fs.SetFaultHook(nil)
	fs.SetReadHook(nil)
}

// runMaintenance does all that could make a gap permanent: it saves the manifest, and deletes obsolete files.
func runMaintenance(store *segment.Store) {
	_, _ = store.Sync()
	for range 100 {
		_, _, _ = store.ScrubStep()
		_, _, _ = store.DeleteStep(0)
	}
	_, _ = store.Sync()
}

func retrySuspendedRanges(t *testing.T, store *segment.Store) {
	for store.GetCoverage().HasSuspendedRanges {
		_, err := store.RetrySuspendedRange()
		require.NoError(t, err)
	}
}

func reloadFiles(t *testing.T, store *segment.Store) {
	for range 100 {
		_, err := store.ReloadFile()
		require.NoError(t, err)
	}
}

func TestPassingFaultDestroysNoSegment(t *testing.T) {
	for name, startFault := range passingFaults {
		for _, phase := range []string{"retry", "restart", "restart during the fault"} {
			t.Run(name+"/"+phase, func(t *testing.T) {
				fs, log := memfs.New(1), generateLog(1, 700)
				store := openStore(t, fs)
				writeAndSync(t, store, log.Batches[:690])
				_, err := store.Write(smallOptions.EncodeBlocks(log.Batches[690:695], true))
				require.NoError(t, err)

				startFault(fs, ".seg")
				_, _ = store.Sync()
				_, _ = store.Write(smallOptions.EncodeBlocks(log.Batches[695:], true))
				runMaintenance(store)
				require.True(t, store.GetCoverage().HasSuspendedRanges)
				_, err = store.RetrySuspendedRange()
				require.Error(t, err)
				if phase == "restart during the fault" {
					if store, _, err = segment.Open(fs, directory, smallOptions); err == nil {
						runMaintenance(store)
					}
				}
				if endFaults(fs); phase == "restart" || store == nil {
					store = openStore(t, fs)
				}
				reloadFiles(t, store)
				retrySuspendedRanges(t, store)
				writeAndSync(t, store, log.Batches[690:]) // as the flush repeats what was not durable
				requireContent(t, store, log)
			})
		}
	}
}

func TestPassingFaultInRetainedWALFilesDestroysNoSegment(t *testing.T) {
	for name, startFault := range passingFaults {
		t.Run(name, func(t *testing.T) {
			log := newReferencedLog(t, 10)
			expected := log.store.GetCoverage().References.Files
			startFault(log.fs, ".wal")
			runMaintenance(log.store)
			require.NotEmpty(t, log.store.GetCoverage().References.Files)
			endFaults(log.fs)
			retrySuspendedRanges(t, log.store)
			require.Equal(t, expected, log.store.GetCoverage().References.Files)
			requireContent(t, log.store, &log.Log)
		})
	}
}

func TestOneWrongReadOpensNoGap(t *testing.T) {
	original, log := memfs.New(1), generateLog(1, 600)
	writeAndSync(t, openStore(t, original), log.Batches)
	original.PowerCycle()
	for wrongIndex, readCount := 0, 1; wrongIndex < readCount; wrongIndex++ {
		fs := original.Clone()
		readCount = 0
		fs.SetReadHook(func(_ string, _ int64, data []byte) {
			if readCount++; readCount == wrongIndex+1 {
				clear(data)
			}
		})
		store := openStore(t, fs)
		requireContent(t, store, log)
		require.Zero(t, store.GetCoverage().DamageCount, "read %d", wrongIndex)
	}
}

// The power loss removes the confirmation of the file's first sync, so one slot has the announcement and the other is empty.
func TestPassingFaultOfOneSlotDestroysNoSegment(t *testing.T) {
	for name, falsifySlot := range map[string]func([]byte){"zeros": func(slot []byte) { clear(slot) }, "inverted bit": func(slot []byte) { slot[100] ^= 1 }} {
		for seed := range uint64(20) {
			fs, log := memfs.New(seed), generateLog(1, 3)
			writeAndSync(t, openStore(t, fs), log.Batches)
			fs.PowerCycle()
			fs.SetReadHook(func(path string, offset int64, data []byte) {
				if strings.HasSuffix(path, ".seg") && offset == 0 && len(data) >= 2*vfs.Alignment {
					falsifySlot(data[vfs.Alignment : 2*vfs.Alignment])
				}
			})
			store := openStore(t, fs)
			runMaintenance(store)
			endFaults(fs)
			reloadFiles(t, store)
			require.NotEmpty(t, store.GetCoverage().Durable, "%s, seed %d", name, seed)
			requireContent(t, store, log)
		}
	}
}

func TestLastingDamageStaysAGapAndItsFileUntilTheRepair(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 3)
	writeAndSync(t, openStore(t, fs), log.Batches)
	damagedPath := directory + "/0000000000.seg"
	require.NoError(t, fs.FlipBit(damagedPath, 8*(2*vfs.Alignment+100)))
	runMaintenance(openStore(t, fs))

	store := openStore(t, fs)
	require.Empty(t, store.GetCoverage().Written)
	require.Empty(t, store.ListSuspendedRanges(), "the range is damaged, not unreadable")
	_, err := store.RetrySuspendedRange()
	require.ErrorIs(t, err, vfs.ErrDamaged)
	_, err = fs.GetFileID(damagedPath)
	require.NoError(t, err)

	writeAndSync(t, store, log.Batches)
	runMaintenance(store)
	requireContent(t, store, log)
	_, err = fs.GetFileID(damagedPath)
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestFailedConfirmationFailsTheSync(t *testing.T) {
	fs, log := &hookedFS{FS: memfs.New(1)}, generateLog(1, 2)
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches[:1])
	_, err := store.Write(smallOptions.EncodeBlocks(log.Batches[1:], true))
	require.NoError(t, err)
	writeCount := 0
	fs.beforeIO = func(isWrite bool, _ int64, _ int) error {
		if isWrite {
			if writeCount++; writeCount == 2 {
				return syscall.EIO
			}
		}
		return nil
	}
	_, err = store.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, []segment.Range{{End: log.GetBoundary(1)}}, store.GetCoverage().Durable)
	writeAndSync(t, store, log.Batches[1:])
	requireContent(t, openStore(t, fs), log)
}

// A power loss can undo the confirmation, so that only one slot has the last sync.
func TestOlderHeaderSlotIsNotSelectedForGood(t *testing.T) {
	for _, unreadPage := range []int64{0, 1, 3} {
		t.Run(fmt.Sprint("page ", unreadPage), func(t *testing.T) {
			inner, log := memfs.New(1), generateLog(1, 700)
			fs := &hookedFS{FS: inner}
			store := openStore(t, fs)
			writeAndSync(t, store, log.Batches[:1])
			_, err := store.Write(smallOptions.EncodeBlocks(log.Batches[1:2], true))
			require.NoError(t, err)
			var snapshot *memfs.FS
			fs.beforeIO = func(bool, int64, int) error {
				snapshot = inner.Clone() // the last one precedes the confirmation
				return nil
			}
			_, err = store.Sync()
			require.NoError(t, err)

			snapshot.SetReadHook(func(path string, offset int64, data []byte) {
				if index := unreadPage*vfs.Alignment + 100 - offset; strings.HasSuffix(path, "0000000000.seg") && index >= 0 && index < int64(len(data)) {
					data[index] ^= 1
				}
			})
			store = openStore(t, snapshot)
			writeAndSync(t, store, log.Batches[2:]) // enough files for a manifest
			requireContent(t, openStore(t, snapshot.Clone()), log)

			endFaults(snapshot)
			reloadFiles(t, store)
			retrySuspendedRanges(t, store)
			requireContent(t, store, log)
		})
	}
}

// A recovery gives the offsets after its last readable one to new records.
func TestDroppedFileDoesNotReturn(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 2)
	writeAndSync(t, openStore(t, fs), log.Batches)
	passingFaults["zeros"](fs, ".seg")
	store := openStore(t, fs)
	require.True(t, store.GetCoverage().HasSkippedFiles)
	require.NoError(t, store.DropSuspendedRanges())
	endFaults(fs)
	fs.PowerCycle()
	require.Empty(t, openStore(t, fs).GetCoverage().Written)
}

func TestSkippedFileWithOneTornSlotIsReloaded(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 2)
	writeAndSync(t, openStore(t, fs), log.Batches)
	require.NoError(t, fs.FlipBit(directory+"/0000000000.seg", 100))
	passingFaults["zeros"](fs, ".seg")
	store := openStore(t, fs)
	endFaults(fs)
	reloadFiles(t, store)
	requireContent(t, store, log)
}

// The file that a killed process never synced is kept for its unread slot, and a later power loss empties it.
func TestUnsyncedSegmentWithAnUnreadSlotCountsAsNoDamage(t *testing.T) {
	for seed := range uint64(20) {
		fs, log := memfs.New(seed), generateLog(1, 3)
		_, err := openStore(t, fs).Write(smallOptions.EncodeBlocks(log.Batches, true))
		require.NoError(t, err)
		fs.SetReadHook(func(path string, offset int64, data []byte) {
			if strings.HasSuffix(path, ".seg") && offset == 0 && len(data) >= 2*vfs.Alignment {
				clear(data[vfs.Alignment : 2*vfs.Alignment])
			}
		})
		options := smallOptions
		options.AllowsMarker = func() bool { return true }
		store, _, err := segment.Open(fs, directory, options)
		require.NoError(t, err)
		endFaults(fs)
		writeAndSync(t, store, log.Batches)
		require.NoError(t, fs.SyncDirectory(directory))
		fs.PowerCycle()
		require.Zero(t, openStore(t, fs).GetCoverage().DamageCount, "seed %d", seed)
	}
}
