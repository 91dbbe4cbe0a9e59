package producerstore

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func newSoleReplicaWithOneRun(t *testing.T) (*testReplica, *model) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(200)
	m.evictRandomKeys(m.keyCount, r)
	r.waitUntilSettled()
	return r, m
}

func TestOneWrongReadOfARunIsNoDamage(t *testing.T) {
	r, m := newSoleReplicaWithOneRun(t)
	hasFailed := false
	r.fs.SetReadHook(func(_ string, _ int64, data []byte) {
		if !hasFailed {
			hasFailed = true
			clear(data)
		}
	})
	m.requireEqual(r)
	require.True(t, hasFailed)
	require.Zero(t, r.damageCount)
}

func TestPassingFaultDiscardsNoRun(t *testing.T) {
	for name, startFault := range map[string]func(*memfs.FS){
		"zeros": func(fs *memfs.FS) { fs.SetReadHook(func(_ string, _ int64, data []byte) { clear(data) }) },
		"inverted bit in the records": func(fs *memfs.FS) {
			fs.SetReadHook(func(_ string, offset int64, data []byte) {
				if offset > 0 {
					data[100] ^= 1
				}
			})
		},
		"missing file": func(fs *memfs.FS) {
			fs.SetFaultHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Open && strings.HasSuffix(path, ".run") {
					return syscall.ENOENT
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, shouldRestart := range []bool{false, true} {
				r, m := newSoleReplicaWithOneRun(t)
				if startFault(r.fs); shouldRestart {
					r.restartAfterPowerLoss()
				}
				r.StartFullVerification()
				r.scheduler.RunFor(time.Minute)
				require.Equal(t, 1, r.damageCount, "a retry must repeat the read that failed")
				_, err := r.FindRecord(newKey(0))
				require.True(t, r.HasGaps() && err != nil && !errors.Is(err, ErrLoading), "error %v", err)
				r.fs.SetFaultHook(nil)
				r.fs.SetReadHook(nil)
				r.waitUntilSettled()
				m.requireEqual(r)
			}
		})
	}
}
