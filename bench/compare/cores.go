package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// coreList holds processor IDs in ascending order.
type coreList []string

func (l coreList) String() string { return strings.Join(l, ",") }

// pinProcess sets the affinity of all threads of a process.
func (l coreList) pinProcess(ctx context.Context, processID int) error {
	return runCommand(ctx, "taskset", "-a", "-p", "-c", l.String(), strconv.Itoa(processID))
}

// pinLoadGenerator keeps this process off the nodes' cores, and returns all cores that it was allowed to use before.
func pinLoadGenerator(nodeCount, coreCount int) (cores coreList, err error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, fmt.Errorf("get the processor affinity: %w", err)
	}
	for core := 0; len(cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if coreCount < 0 || nodeCount*coreCount >= len(cores) {
		return nil, fmt.Errorf("--cores %d needs more than %d cores, and this process may use %d", coreCount, nodeCount*coreCount, len(cores))
	}
	defer runtime.SetDefaultGOMAXPROCS() // The runtime would take up to a second to notice.
	return cores, cores[nodeCount*coreCount:].pinProcess(context.Background(), os.Getpid())
}

// getNodeCores returns all cores if --cores is 0.
func (c *cluster) getNodeCores(node int) coreList {
	if c.coreCount == 0 {
		return c.cores
	}
	return c.cores[node*c.coreCount : (node+1)*c.coreCount]
}
