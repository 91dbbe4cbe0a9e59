package delta

import "golang.org/x/sys/cpu"

// canRunAssembly reports that the processor has the instructions of this package's assembly. That takes only the
// frequent cases, and gives the same results as the Go code, which takes all others. See journal/append-cost.md.
var canRunAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// addShortOperations does the steps of findOperations for an input of size bytes, for as long as each needs only
// one operation. It returns where it has stopped.
//
//go:noescape
func addShortOperations(e *encoder, x *index, size, done, expected int) (stopDone, stopExpected int)

// runValidOperations does the steps of runOperations up to the first invalid or incomplete one.
//
//go:noescape
func runValidOperations(d *decoder, padded, operations []byte, state *decoderState)
