package lab

import (
	"path/filepath"

	"pacelog/internal/localcluster"
	"pacelog/test/lab/throttle"
)

// Emulator is emulated hardware, with volatile disks, for a cluster that the caller runs. Machine numbers are
// node IDs, and only the links between nodes are emulated.
type Emulator struct {
	*throttle.Hardware
	// Command replaces `pacelog serve`.
	Command []string

	emulated *emulatedHardware
}

// NewEmulator keeps its state in directory, on the file system of the nodes' data. executable passes its
// arguments to NewCommand.
func NewEmulator(directory, executable string) (*Emulator, error) {
	h := &emulatedHardware{executable: executable, configPath: filepath.Join(directory, "lab.json")}
	h.node = nodeConfig{StatePath: filepath.Join(directory, "hardware.state"), HasLinks: true, IsVolatile: true}
	var options localcluster.Options
	h.configure(&options)
	var err error
	h.Hardware, err = throttle.Open(h.node.StatePath)
	return &Emulator{Hardware: h.Hardware, Command: options.Command, emulated: h}, err
}

// Connect links the nodes, before they first start.
func (e *Emulator) Connect(cluster *localcluster.Cluster) error {
	_, err := e.emulated.connect(cluster)
	return err
}
