//go:build !amd64

package columnar

// canRunAssembly is false, so nothing calls the functions below.
const canRunAssembly = false

func followKnownEdges(*encoder, *field, int, int) (_ *field, _ int) { return }

func writeEdges(*decoder, *decodedField, int) (_ *decodedField, _ int, _ uint64) { return }

func findVectorBounds([]uint64) (_, _ uint64) { return }

func subtractVectors(_, _ []uint64, _ uint64, _ bool) (_ uint64) { return }

func countSymbols([]uint8, []uint64, uint, *[2][symbolCount]int32) {}

func writeNarrowSymbols(*entropyEncoder, *bitWriter, []uint64, uint32) (_ uint32) { return }

func readNarrowValues(_ *entropyDecoder, _ []byte, _ []uint64, _, _ uint, _ uint64) (_ uint) { return }
