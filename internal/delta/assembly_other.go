//go:build !amd64

package delta

const canRunAssembly = false

func addShortOperations(_ *encoder, _ *index, _, done, expected int) (int, int) {
	return done, expected
}

func runValidOperations(*decoder, []byte, []byte, *decoderState) {}
