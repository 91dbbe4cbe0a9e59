package kafka

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"
)

// droppedRecordsCollector notes which dropped records a scrape has seen.
type droppedRecordsCollector struct{ metrics *metrics }

func (c droppedRecordsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	c.metrics.droppedRecords.Describe(descriptions)
}

func (c droppedRecordsCollector) Collect(samples chan<- prometheus.Metric) {
	c.metrics.mutex.Lock()
	clear(c.metrics.unscrapedDrops)
	c.metrics.mutex.Unlock()
	c.metrics.droppedRecords.Collect(samples)
}

// GetUnscrapedDrops returns, by client ID, the acks=0 records that were dropped since the last scrape.
func (s *Server) GetUnscrapedDrops() map[string]int {
	s.metrics.mutex.Lock()
	defer s.metrics.mutex.Unlock()
	return maps.Clone(s.metrics.unscrapedDrops)
}

// AddDrops counts the result of another server's GetUnscrapedDrops.
func (s *Server) AddDrops(recordCounts map[string]int) {
	for clientID, recordCount := range recordCounts {
		s.metrics.countDroppedRecords(clientID, max(0, recordCount))
	}
}
