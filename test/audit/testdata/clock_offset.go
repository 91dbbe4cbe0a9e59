// test/audit/build adds this file to the standard library's package time.

package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// clockOffset is a shared mapping of the file that AUDIT_CLOCK_FILE names, or nil without that variable.
var clockOffset *atomic.Int64

func init() {
	path, isSet := syscall.Getenv("AUDIT_CLOCK_FILE")
	if !isSet {
		return
	}
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic("open AUDIT_CLOCK_FILE " + path + ": " + err.Error())
	}
	content, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("map AUDIT_CLOCK_FILE " + path + ": " + err.Error())
	}
	clockOffset = (*atomic.Int64)(unsafe.Pointer(&content[0]))
}

// getClockOffset returns the seconds by which the wall clock is wrong.
func getClockOffset() int64 {
	if clockOffset == nil {
		return 0
	}
	return clockOffset.Load()
}
