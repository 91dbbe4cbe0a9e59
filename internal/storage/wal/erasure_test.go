package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func formatMarker(sequence uint64) []byte { return fmt.Appendf(nil, "<payload %07d>", sequence) }

func readRotation(t *testing.T, log *Log) (content []byte) {
	for _, fileNumber := range log.ring.order {
		buffer := vfs.NewBuffer(int(log.ring.fileBytes))
		_, err := log.ring.files[fileNumber].ReadAt(buffer, 0)
		require.NoError(t, err)
		content = append(content, buffer...)
	}
	return content
}

// The log wraps, grows, retains files and is opened again between the steps of its erasures.
func TestErasureClearsEveryReleasedPayloadAndNoOther(t *testing.T) {
	for seed := range uint64(6) {
		random, fs := rand.New(rand.NewPCG(seed, 1)), memfs.New(1)
		log := createLog(t, fs, testDirectory, Geometry{FileBytes: 8 * pageBytes, FileCount: 3})
		payloads, releaseBefore, erasedBefore := [][]byte{nil}, uint64(1), uint64(0)
		for range 300 {
			sequence := log.GetLastSequence() + 1
			switch random.IntN(40) {
			case 0:
				if extension := log.PlanRetention(1); extension != nil && seed%2 == 0 {
					_, err := extension.CreateFiles()
					require.NoError(t, err)
				}
				if log.extension != nil {
					log.FinishExtension()
				}
			case 1, 2:
				require.NoError(t, log.Close())
				next := releaseBefore
				var err error
				log, err = Open(fs, testDirectory, func(replayed uint64, payload []byte) error {
					require.True(t, replayed == next && bytes.Equal(payloads[next], payload), "seed %d, payload %d", seed, next)
					next++
					return nil
				})
				require.NoError(t, err, "seed %d", seed)
				require.Equal(t, sequence, next, "seed %d", seed)
				erasedBefore = 0
			case 3, 4, 5, 6, 7, 8:
				releaseBefore += random.Uint64N(sequence - releaseBefore + 1)
			}
			payloads = append(payloads, bytes.Repeat(formatMarker(sequence), 3+random.IntN(1<<random.IntN(12))))
			appendPayload(t, log, payloads[sequence], releaseBefore)
			if erasedBefore == 0 {
				log.StartErasure()
				erasedBefore = releaseBefore
			}
			_, isDone, err := log.EraseReleased(int64(1+random.IntN(8)) * pageBytes)
			if require.NoError(t, err); isDone {
				content := readRotation(t, log)
				for erased := erasedBefore - 1; erased > 0 && erased+60 > erasedBefore; erased-- {
					require.False(t, bytes.Contains(content, formatMarker(erased)), "seed %d, payload %d", seed, erased)
				}
				erasedBefore = 0
			}
		}
		require.NoError(t, log.Close())
	}
}

// Recovery finds the newest file from the last record of the previous one, whose header must therefore stay.
func TestErasedLogSurvivesDamageToTheFirstPageOfItsNewestFile(t *testing.T) {
	fs, log := newFilledLog(t)
	appendPayload(t, log, []byte("last"), 11)
	log.StartErasure()
	for isDone := false; !isDone; {
		var err error
		_, isDone, err = log.EraseReleased(pageBytes)
		require.NoError(t, err)
	}
	overwritePage(t, fs, log, 8*pageBytes, vfs.NewBuffer(pageBytes))
	var replayed []uint64
	require.NoError(t, readLog(fs, testDirectory, func(sequence uint64, _ []byte) error {
		replayed = append(replayed, sequence)
		return nil
	}))
	require.Equal(t, []uint64{11}, replayed)
}
