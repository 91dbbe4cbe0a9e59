package main

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableShowsEveryRunIncludingFailedOnes(t *testing.T) {
	results := []*result{
		{Cell: "steady", System: "a", Metrics: []metric{{"p99_ms", 2.54}}},
		{Cell: "steady", System: "b", Metrics: []metric{{"p99_ms", figure(math.Inf(1))}}},
		{Cell: "steady", System: "a"},
		{Cell: "steady", System: "b", Metrics: []metric{{"p99_ms", 812.4}}},
	}
	require.Equal(t, "steady  p99_ms\na       2.5/-\nb       inf/812\n", formatTable(results))
	content, err := json.Marshal(results[1].Metrics)
	require.NoError(t, err)
	require.JSONEq(t, `[{"name": "p99_ms", "value": "inf"}]`, string(content))
}
