package vfs

import (
	"errors"
	"sync"
)

// maxConcurrentReads overlaps the latency of small reads, which is most of their cost.
const maxConcurrentReads = 8

// Read is the arguments of one ReadAt.
type Read struct {
	Buffer []byte
	Offset int64
}

// ReadMany fills the buffers of reads, or returns an error, which is io.EOF if the file is too short. Only the files of
// NewOS are read concurrently, so that a simulation stays deterministic.
func ReadMany(file File, reads []Read) error {
	workerCount, inner := 1, file
	if split, isSplit := file.(splitFile); isSplit {
		inner = split.File
	}
	if _, isOSFile := inner.(interface{ Fd() uintptr }); isOSFile {
		workerCount = max(1, min(len(reads), maxConcurrentReads))
	}
	errs := make([]error, workerCount)
	readShare := func(worker int) {
		for index := worker; index < len(reads) && errs[worker] == nil; index += workerCount {
			if byteCount, err := file.ReadAt(reads[index].Buffer, reads[index].Offset); byteCount < len(reads[index].Buffer) {
				errs[worker] = err
			}
		}
	}
	var helpers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		helpers.Go(func() { readShare(worker) })
	}
	readShare(0)
	helpers.Wait()
	return errors.Join(errs...)
}
