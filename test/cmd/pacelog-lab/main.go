// Command pacelog-lab runs fault and catch-up scenarios on a local cluster with limited disks and links.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"pacelog/internal/loadgen"
	"pacelog/test/lab"
)

func main() {
	loadgen.ConfigureCollector() // Emulated nodes replace its settings.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := lab.NewCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "pacelog-lab:", err)
		os.Exit(1)
	}
}
