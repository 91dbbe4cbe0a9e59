package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"pacelog/internal/cli"
	"pacelog/internal/node"
	"pacelog/internal/server"
	"pacelog/internal/storage/vfs"
	"pacelog/test/lab/throttle"
)

// nodeCommandName is the first argument with which the lab starts its own executable as a node.
const nodeCommandName = "node"

// nodeConfig is what the lab tells its node processes.
type nodeConfig struct {
	StatePath   string
	Machines    map[string]int // by Kafka and peer address
	HasLinks    bool           // false leaves the connections as plain sockets
	IsVolatile  bool           // the disks can lose unsynced writes
	Experiments node.Experiments
}

func (c nodeConfig) getDialer(state *throttle.Hardware, machine int) dialer {
	if !c.HasLinks {
		return nil
	}
	return state.NewDialer(machine, c.Machines)
}

// runNode is `pacelog serve` on emulated hardware. arguments are those after nodeCommandName.
func runNode(ctx context.Context, arguments []string) error {
	addressIndex := slices.Index(arguments, "--peer-addr") + 1
	if addressIndex < 2 || addressIndex == len(arguments) {
		return errors.New("the node command is started by the run command, not by hand")
	}
	content, err := os.ReadFile(arguments[0])
	if err != nil {
		return err
	}
	var config nodeConfig
	if err := json.Unmarshal(content, &config); err != nil {
		return err
	}
	state, err := throttle.Open(config.StatePath)
	if err != nil {
		return err
	}
	machine := config.Machines[arguments[addressIndex]]
	disk := state.NewFS(machine, vfs.NewOS())
	if config.IsVolatile {
		if disk, err = state.NewVolatileFS(machine, fmt.Sprintf("%s.trash-%d", config.StatePath, machine)); err != nil {
			return err
		}
	}
	command := cli.NewServeCommand(server.Dependencies{
		FS: disk, Dial: config.getDialer(state, machine), Experiments: config.Experiments,
	})
	command.SetArgs(arguments[1:])
	command.SilenceErrors, command.SilenceUsage = true, true
	return command.ExecuteContext(ctx)
}
