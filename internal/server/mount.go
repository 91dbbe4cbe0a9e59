package server

import (
	"fmt"
	"os"
	"strings"

	"pacelog/internal/node"
)

// readMount returns the mount of an open directory, or zero without Linux's /proc.
func readMount(directory *os.File) node.Mount {
	descriptorInfo, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", directory.Fd())) // without content, nothing matches
	mountInfo, _ := os.ReadFile("/proc/self/mountinfo")
	return parseMount(string(descriptorInfo), string(mountInfo))
}

func parseMount(descriptorInfo, mountInfo string) node.Mount {
	_, mountID, _ := strings.Cut(descriptorInfo, "mnt_id:")
	mountID, _, _ = strings.Cut(mountID, "\n")
	for line := range strings.Lines(mountInfo) {
		// The fields are the ID, the parent's ID, the device, the root and the mount point.
		if fields := strings.Fields(line); len(fields) > 4 && fields[0] == strings.TrimSpace(mountID) {
			return node.Mount{Point: fields[4], Root: fields[3]}
		}
	}
	return node.Mount{}
}
