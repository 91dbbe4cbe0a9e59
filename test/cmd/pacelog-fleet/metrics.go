package main

import (
	"bufio"
	"context"
	"maps"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"pacelog/internal/loadgen"
)

var recordedMetrics = regexp.MustCompile(`^(process_cpu_seconds|go_gc_duration_seconds_count|pacelog_)`)

// metricValues has a value per series.
type metricValues map[string]float64

func sendGetRequest(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	return (&http.Client{Timeout: windowLength / 2}).Do(request)
}

// fetchMetrics returns the series that match recordedMetrics and are not zero, or nil if url does not answer.
func fetchMetrics(ctx context.Context, url string) metricValues {
	response, err := sendGetRequest(ctx, url)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	metrics := metricValues{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		line := lines.Text()
		separator := strings.LastIndexByte(line, ' ')
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil && value != 0 && recordedMetrics.MatchString(line) {
			metrics[line[:separator]] = value
		}
	}
	return metrics
}

// subtractCounters returns the gauges, and each counter's increase since previous or since a later restart of the server.
func (m metricValues) subtractCounters(previous metricValues) metricValues {
	result := maps.Clone(m)
	if m["process_cpu_seconds_total"] >= previous["process_cpu_seconds_total"] {
		for series := range result {
			if strings.Contains(series, "_total") || strings.Contains(series, "_duration_") {
				result[series] -= previous[series]
			}
		}
	}
	return result
}

func (m metricValues) sumMetric(name string) (sum float64) {
	for series, value := range m {
		if series == name || strings.HasPrefix(series, name+"{") {
			sum += value
		}
	}
	return sum
}

// formatCommitQuantile returns the upper bound of the bucket with that quantile of the time from arrival at the leader to acknowledgement.
func (m metricValues) formatCommitQuantile(fraction float64) string {
	const prefix = `pacelog_append_duration_seconds_bucket{le="`
	if m[prefix+`+Inf"}`] == 0 {
		return "-"
	}
	quantile := math.Inf(1)
	for series, count := range m {
		bound, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimPrefix(series, prefix), `"}`), 64)
		if err == nil && count >= fraction*m[prefix+`+Inf"}`] {
			quantile = min(quantile, bound*1000)
		}
	}
	return loadgen.Millis(quantile).String()
}
