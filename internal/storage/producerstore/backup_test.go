package producerstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func (r *testReplica) readRunFile(name string, position int64) (part []byte, err error) {
	isDone := false
	r.ReadRunFile(name, position, func(content []byte, readErr error) { part, err, isDone = content, readErr, true })
	r.waitUntil(func() bool { return isDone })
	return part, err
}

func (r *testReplica) writeRunFile(name string, position int64, part []byte) (err error) {
	isDone := false
	r.waitUntil(r.isIdle)
	r.WriteRunFile(name, position, part, func(writeErr error) { err, isDone = writeErr, true })
	r.waitUntil(func() bool { return isDone })
	return err
}

func TestRunFilesCopyAStoreDurably(t *testing.T) {
	replicas, m := newTestReplicas(t, 1, 2), newModel(3000)
	source, target := replicas[0], replicas[1]
	m.evictRandomKeys(2500, source)
	m.evictRandomKeys(100, source)
	source.waitUntilSettled()
	target.SetCommitted(m.evictionCount, Expiry{})
	files := source.ListRunFiles()
	require.Len(t, files, 2)

	second, err := source.readRunFile(files[1].Name, stepBytes)
	require.NoError(t, err)
	require.ErrorIs(t, target.writeRunFile(files[1].Name, stepBytes, second), ErrRunUnavailable, "the first part is missing")
	require.ErrorIs(t, target.writeRunFile(files[1].Name, 0, second), vfs.ErrDamaged)
	require.ErrorContains(t, target.writeRunFile("../manifest", 0, second), "invalid producer file")

	for _, file := range files {
		for position := int64(0); position < file.SizeBytes; {
			part, err := source.readRunFile(file.Name, position)
			require.NoError(t, err)
			for range 2 {
				require.NoError(t, target.writeRunFile(file.Name, position, part))
			}
			position += int64(len(part))
		}
	}
	target.restartAfterPowerLoss()
	m.requireEqual(target)

	m.evictRandomKeys(100, source)
	source.waitUntilSettled()
	_, err = source.readRunFile(files[0].Name, 0)
	require.ErrorIs(t, err, ErrRunUnavailable, "the run was merged")
}

func TestFullVerificationFindsDamageInAVerifiedRun(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(3000)
	m.evictRandomKeys(2500, r)
	r.waitUntilSettled()
	file := r.ListRunFiles()[0]
	require.NoError(t, r.fs.FlipBit("/store/"+file.Name, 8*(file.SizeBytes-1)))
	r.StartFullVerification()
	r.waitUntil(func() bool { return !r.IsVerifyingAll() })
	require.True(t, r.HasGaps())
}
