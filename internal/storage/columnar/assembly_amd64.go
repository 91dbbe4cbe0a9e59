package columnar

import "golang.org/x/sys/cpu"

// canRunAssembly reports that the processor has the instructions of this package's assembly. That takes only the
// frequent cases, and gives the same results as the Go code, which takes all others. See journal/append-cost.md.
var canRunAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// followKnownEdges does the steps of addDocument from current at position, in a document that ends at end, for as
// long as each takes an existing edge to a number or a known short string, and the columns have capacity. It returns
// where it has stopped. It loads up to 32 bytes before position and inputPaddingBytes beyond end.
//
//go:noescape
func followKnownEdges(e *encoder, current *field, position, end int) (stopField *field, stopPosition int)
