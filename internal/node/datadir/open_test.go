package datadir_test

import (
	"context"
	"encoding/json"
	"io"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// recoverDirectory has the first replays return replayErrors.
func recoverDirectory(f *componenttest.Fixture, disk vfs.FS, replayErrors ...error) (*datadir.Directory, error) {
	var d datadir.Directory
	d.Init(f.Context, datadir.Dependencies{Disks: datadir.NewSingleDisk(disk, "/")})
	return &d, d.RecoverDataDirectory(func(string) error { return nil }, func() (err error) {
		if len(replayErrors) > 0 {
			err, replayErrors = replayErrors[0], replayErrors[1:]
		}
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

	third, err := recoverDirectory(f, disk, vfs.ErrDamaged, vfs.ErrDamaged)
	require.NoError(t, err)
	quarantined, err := third.ListQuarantined(third.GetIdentity())
	require.NoError(t, err)
	require.Equal(t, []string{first.GetCurrentDirectory()}, quarantined)
}

func TestDamageThatPassesStartsNoIncarnation(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	first, err := recoverDirectory(f, disk)
	require.NoError(t, err)
	second, err := recoverDirectory(f, disk, vfs.ErrDamaged)
	require.NoError(t, err)
	require.Equal(t, first.GetIncarnation(), second.GetIncarnation())

	// The identity file reads as zeros until the third wait.
	waitCount := 0
	disk.SetReadHook(func(filePath string, _ int64, data []byte) {
		if filePath == "/"+datadir.IdentityFileName && waitCount < 3 {
			clear(data)
		}
	})
	f.Context.Config.WaitBeforeReread = func(error) (bool, error) {
		waitCount++
		return true, nil
	}
	third, err := recoverDirectory(f, disk)
	require.NoError(t, err)
	require.Equal(t, first.GetIncarnation(), third.GetIncarnation())
	require.Equal(t, 3, waitCount)

	f.Context.Config.WaitBeforeReread = func(error) (bool, error) { return false, context.Canceled }
	_, err = recoverDirectory(f, disk, vfs.ErrDamaged, vfs.ErrDamaged)
	require.ErrorIs(t, err, context.Canceled)
	fourth, err := recoverDirectory(f, disk)
	require.NoError(t, err)
	require.Equal(t, first.GetIncarnation(), fourth.GetIncarnation())
}

func TestIOErrorDoesNotHideAQuarantine(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	_, err := recoverDirectory(f, disk, nil)
	require.NoError(t, err)
	d, err := recoverDirectory(f, disk, vfs.ErrDamaged, vfs.ErrDamaged)
	require.NoError(t, err)
	disk.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.List {
			return nil
		}
		return syscall.EIO
	})
	_, err = d.ListQuarantined(d.GetIdentity())
	require.ErrorIs(t, err, syscall.EIO)
	fenced, _ := d.ListFenced()
	require.Empty(t, fenced)
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	_, err := recoverDirectory(f, disk, nil)
	require.NoError(t, err)
	f.Context.Config.ID = 2
	_, err = recoverDirectory(f, disk, nil)
	require.ErrorContains(t, err, "belongs to node 1, not node 2")
}

func TestIncarnationOfAnInterruptedJoinIsQuarantined(t *testing.T) {
	f, disk := componenttest.NewFixture(t), memfs.New(1)
	first, err := recoverDirectory(f, disk, nil)
	require.NoError(t, err)
	// A join writes the incarnation's copy first.
	joined := first.GetIdentity()
	joined.Cluster = 1
	content, err := json.Marshal(joined)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteSmallFile(disk, path.Join(first.GetCurrentDirectory(), datadir.IdentityFileName), content))

	second, err := recoverDirectory(f, disk, vfs.ErrDamaged, vfs.ErrDamaged)
	require.NoError(t, err)
	joined = second.GetIdentity()
	joined.Cluster = 3
	quarantined, err := second.ListQuarantined(joined)
	require.NoError(t, err)
	require.Equal(t, []string{first.GetCurrentDirectory()}, quarantined)
}

func TestOneWrongReadOfANewWALFailsNoStart(t *testing.T) {
	_, err := recoverDirectory(componenttest.NewFixture(t), memfs.New(1), vfs.ErrDamaged)
	require.NoError(t, err)
}
