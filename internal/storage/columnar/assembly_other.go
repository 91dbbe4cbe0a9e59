//go:build !amd64

package columnar

const canRunAssembly = false

func followKnownEdges(_ *encoder, current *field, position, _ int) (*field, int) {
	return current, position
}

func writeEdges(*decoder, *decodedField, int) (*decodedField, int, uint64) {
	panic("writeEdges needs assembly")
}
