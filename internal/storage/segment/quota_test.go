package segment

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

type exceededQuotaFS struct{ vfs.FS }

func (exceededQuotaFS) MakeDirectory(string) error { return syscall.EDQUOT }

func TestNewStoreOpensAtAnExceededQuota(t *testing.T) {
	store, _, err := Open(exceededQuotaFS{memfs.New(1)}, "/store", Options{})
	require.NoError(t, err)
	require.Empty(t, store.GetCoverage().Written)
}
