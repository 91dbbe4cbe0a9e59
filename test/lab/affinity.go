package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"pacelog/internal/localcluster"
)

// assignProcessors pins each node to coreCount processors, counted from 0, and this process to the remaining ones.
func assignProcessors(ctx context.Context, options *localcluster.Options, coreCount int) error {
	firstFree := options.NodeCount * coreCount
	if coreCount < 0 || firstFree >= runtime.NumCPU() {
		return fmt.Errorf("--node-cores %d for %d nodes must be positive and leave one of the %d processors",
			coreCount, options.NodeCount, runtime.NumCPU())
	}
	configureNode := options.ConfigureNode
	options.ConfigureNode = func(member *localcluster.Node) {
		if configureNode != nil {
			configureNode(member)
		}
		end := int(member.ID) * coreCount
		member.CommandPrefix = append(member.CommandPrefix, "taskset", "-c", fmt.Sprintf("%d-%d", end-coreCount, end-1))
	}
	remaining := fmt.Sprintf("%d-%d", firstFree, runtime.NumCPU()-1)
	output, err := exec.CommandContext(ctx, "taskset", "-apc", remaining, strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("pin the lab to processors %s: %w: %s", remaining, err, output)
	}
	return nil
}
