package main

import (
	"math"
	"testing"

	"pacelog/internal/loadgen"
)

func TestP99OfWindowsWithoutAppendsIsInfinite(t *testing.T) {
	if p99 := getP99(&loadgen.Series{}, 1, 4); !math.IsInf(float64(p99), 1) {
		t.Errorf("p99 is %v, expected inf", p99)
	}
}
