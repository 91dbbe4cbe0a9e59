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

// writeEdges does the steps of writeDocument from field at position, until it has written the literal of an edge
// whose target stopField is nil or has a value that it cannot write. For a string, it has then taken reference. After
// an inconsistency, d.edgeBudget is negative.
//
//go:noescape
func writeEdges(d *decoder, field *decodedField, position int) (stopField *decodedField, stopPosition int, reference uint64)

// findVectorBounds is findBounds for at least vectorValueCount values.
//
//go:noescape
func findVectorBounds(values []uint64) (lowest, highest uint64)

// subtractVectors is computeResiduals for at least vectorValueCount values and the multiplier 1.
//
//go:noescape
func subtractVectors(residuals, values []uint64, base uint64, isSigned bool) (union uint64)

// countSymbols is the first loop of buildDistribution. values is not empty.
//
//go:noescape
func countSymbols(symbols []uint8, values []uint64, precision uint, histograms *[2][symbolCount]int32)

// writeNarrowSymbols is the loop of writeSymbols, for values of at most maxNarrowWidth bits. values is not empty.
//
//go:noescape
func writeNarrowSymbols(e *entropyEncoder, w *bitWriter, values []uint64, initial uint32) (state uint32)

// readNarrowValues is the loop of readValues, for the same values.
//
//go:noescape
func readNarrowValues(d *entropyDecoder, data []byte, values []uint64, start, end uint, state uint64) (position uint)

// digitVectors are the operands with which writeEdges divides by 10,000, 100 and 10, and then the digit zero.
//
//nolint:unused // Only the assembly reads it.
var digitVectors = func() (vectors [7][4]uint64) {
	const every16Bits = 0x0001000100010001
	for index, lane := range [...]uint64{109951163, 10000, 5243 * every16Bits, 100 * every16Bits, 6554 * every16Bits, 10 * every16Bits, '0' * everyByte} {
		vectors[index] = [4]uint64{lane, lane, lane, lane}
	}
	return vectors
}()

// hexDigits has the digits of kindLowerHex and kindUpperHex.
//
//nolint:unused // Only the assembly reads it.
var hexDigits = [32]byte([]byte("0123456789abcdef0123456789ABCDEF"))
