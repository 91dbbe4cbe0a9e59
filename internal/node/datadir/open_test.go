package datadir_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func recoverDirectory(f *componenttest.Fixture, disk vfs.FS, firstReplayError error) (*datadir.Directory, error) {
	var d datadir.Directory
	d.Init(f.Context, datadir.Dependencies{FS: disk})
	return &d, d.RecoverDataDirectory(func(string) error { return nil }, func() (err error) {
		err, firstReplayError = firstReplayError, nil
		return err
	})
}

func TestOnlyDamageStartsANewIncarnation(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	first, err := recoverDirectory(f, disk, nil)
	require.NoError(t, err)
	disk.PowerCycle()
	second, err := recoverDirectory(f, disk, io.ErrUnexpectedEOF)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, first.GetIncarnation(), second.GetIncarnation())

	third, err := recoverDirectory(f, disk, vfs.ErrDamaged)
	require.NoError(t, err)
	quarantined, err := third.ListQuarantined(third.GetIdentity())
	require.NoError(t, err)
	require.Equal(t, []string{first.GetCurrentDirectory()}, quarantined)
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	_, err := recoverDirectory(f, disk, nil)
	require.NoError(t, err)
	f.Context.Config.ID = 2
	_, err = recoverDirectory(f, disk, nil)
	require.ErrorContains(t, err, "belongs to node 1, not node 2")
}
