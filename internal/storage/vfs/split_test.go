package vfs_test

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestSplitFSDividesOperationsAndKeepsTheirResults(t *testing.T) {
	inner, operationCounts := memfs.New(1), map[memfs.Operation]int{}
	inner.SetFaultHook(func(operation memfs.Operation, _ string) error { operationCounts[operation]++; return nil })
	file, err := vfs.NewSplitFS(inner, func() int { return 4 * vfs.Alignment }).Open("/file", vfs.Create)
	require.NoError(t, err)
	written := vfs.NewBuffer(10 * vfs.Alignment)
	_, _ = rand.NewChaCha8([32]byte{}).Read(written) // never fails
	byteCount, err := file.WriteAt(written, vfs.Alignment)
	require.NoError(t, err)
	require.Len(t, written, byteCount)
	require.Equal(t, 3, operationCounts[memfs.Write])

	buffer := vfs.NewBuffer(20 * vfs.Alignment)
	byteCount, err = file.ReadAt(buffer, vfs.Alignment)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, written, buffer[:byteCount])
	require.Equal(t, 3, operationCounts[memfs.Read])
}
