package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// readingPrefix starts the names of the producers whose batches a leader can compress.
	readingPrefix    = "readings"
	savedBytesMetric = "pacelog_entry_compression_saved_bytes_total"
	// maxReadingBatchBytes is the size up to which a leader compresses. Without a limit, batches grow with the latency.
	maxReadingBatchBytes = 32 << 10
)

// buildReading returns one of three shapes of text, in which only the numbers vary.
func buildReading(id string, random *rand.Rand) string {
	format := []string{
		` channel_%d_temperature_celsius=%.2f status=nominal`, `,{"sensor_number":%d,"pressure_kilopascals":%.3e}`,
		`;battery cell %d has a voltage of %+.1f volts`,
	}[random.IntN(3)]
	text := []byte(id)
	for index := range 8 + random.IntN(8) {
		text = fmt.Appendf(text, format, index, 100*random.NormFloat64())
	}
	return string(text)
}

// startReadingProducers mixes compressible batches into every second group. The others stay incompressible, because
// a deferred flush keeps only such batches in the WAL.
func (w *workload) startReadingProducers() {
	for index := 0; index < len(w.groups); index += 2 {
		name, group := fmt.Sprint(readingPrefix, index), w.groups[index]
		w.writers.Go(func() {
			w.runKafkaProducer(name, group, kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerBatchMaxBytes(maxReadingBatchBytes))
		})
		w.writers.Go(func() { w.runNamedProducer(name+"-named", group) })
	}
}

// requireCompression compares what all replicas have saved with a quarter of one copy of the readings. That margin
// covers the restarts, after which a leader needs new samples and a counter loses its last increase.
func (w *workload) requireCompression() {
	if w.previousBinary != "" {
		return // Nothing is compressed until the upgrade is finalized.
	}
	valueBytes, isCounted := 0, map[string]bool{}
	for _, attempt := range w.history.Appends {
		for _, record := range attempt.Records {
			if attempt.Outcome == outcomeAcknowledged && strings.HasPrefix(record.ID, readingPrefix) && !record.IsTombstone && !isCounted[record.ID] {
				isCounted[record.ID] = true
				valueBytes += len(buildValue(record.ID))
			}
		}
	}
	subject := fmt.Sprintf("compression saves %d bytes for %d bytes of readings", w.savedBytes.Load(), valueBytes)
	log.Print(subject)
	w.history.addAssertion(promiseCompression, subject, true, w.savedBytes.Load() > int64(valueBytes/4))
}
