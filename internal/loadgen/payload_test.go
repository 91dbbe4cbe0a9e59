package loadgen

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTelemetryIsJSONOfExactSize(t *testing.T) {
	identity := stamp{run: 0xfedcba98, id: recordID{workload: 3, key: maxKeyCount - 1, sequence: 1 << 31}, scheduled: 36 * time.Hour}
	for size := stampBytes + 1; size < 3000; size++ {
		value := appendValue(nil, &Workload{RecordBytes: size}, identity, time.Now(), rand.NewPCG(1, uint64(size)))
		require.Len(t, value, size)
		require.True(t, json.Valid(value), "%s", value)
		parsed, isIntact, ok := parseStamp(value)
		require.True(t, ok && isIntact)
		require.Equal(t, identity, parsed)
	}
}

func TestCompressionRatios(t *testing.T) {
	for payload, bounds := range map[Payload][2]float64{Telemetry: {4.5, 6.5}, Random: {1, 1.06}} {
		workload := Workload{Payload: payload}
		workload.SetDefaults(200)
		ratio, err := workload.GetCompressionRatio()
		require.NoError(t, err)
		t.Logf("%s: %.2f", payload, ratio)
		require.GreaterOrEqual(t, ratio, bounds[0])
		require.LessOrEqual(t, ratio, bounds[1])
	}
}

func FuzzParseStamp(f *testing.F) {
	f.Add(appendValue(nil, &Workload{RecordBytes: 100}, stamp{run: 1}, time.Now(), rand.NewPCG(1, 2)))
	f.Fuzz(func(t *testing.T, value []byte) {
		if parsed, _, ok := parseStamp(value); ok {
			rewritten := append([]byte(nil), value...)
			parsed.write(rewritten)
			again, isIntact, _ := parseStamp(rewritten)
			require.True(t, isIntact)
			require.Equal(t, parsed, again)
		}
	})
}

func BenchmarkAppendValue(b *testing.B) {
	for _, payload := range []Payload{Telemetry, Random} {
		b.Run(string(payload), func(b *testing.B) {
			workload, random, now := &Workload{Payload: payload, RecordBytes: 1000}, rand.NewPCG(1, 2), time.Now()
			var buffer []byte
			for b.Loop() {
				buffer = appendValue(buffer[:0], workload, stamp{}, now, random)
			}
		})
	}
}
