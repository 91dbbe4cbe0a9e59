package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// NewPinnedOS is NewOS, but resolves each path in one of directories from that directory's descriptor. Operations then
// reach the same volume whatever is mounted at the path later, so a detached volume neither makes its files look deleted
// nor lets writes go to the bare mount point. directories must stay open.
func NewPinnedOS(directories []*os.File) FS {
	var pinned osFS
	for _, directory := range directories {
		pinned.roots = append(pinned.roots, pinnedRoot{filepath.Clean(directory.Name()), int(directory.Fd())})
	}
	return &pinned
}

// ErrDetached accompanies the valid results of GetSpace for a pinned directory whose path names another one, or none. The
// next process would not find the files that this one writes.
var ErrDetached = errors.New("the directory in use is no longer at its path; its volume was unmounted, or another was mounted over it")

// checkAttached returns ErrDetached or nil.
func (o *osFS) checkAttached(path string) error {
	directory, name := o.resolvePath(path)
	var pinned, current unix.Stat_t
	if name != "." || directory == unix.AT_FDCWD || unix.Fstat(directory, &pinned) != nil {
		return nil
	}
	if err := unix.Stat(path, &current); errors.Is(err, unix.ENOENT) || err == nil && (current.Dev != pinned.Dev || current.Ino != pinned.Ino) {
		return &fs.PathError{Op: "stat", Path: path, Err: ErrDetached}
	}
	return nil
}

type pinnedRoot struct {
	path       string
	descriptor int
}

// resolvePath returns the arguments that name path in a system call such as openat.
func (o *osFS) resolvePath(path string) (directory int, name string) {
	cleaned := filepath.Clean(path)
	for _, root := range o.roots {
		if cleaned == root.path {
			return root.descriptor, "."
		}
		if relative, isInside := strings.CutPrefix(cleaned, strings.TrimSuffix(root.path, "/")+"/"); isInside {
			return root.descriptor, relative
		}
	}
	return unix.AT_FDCWD, path
}
