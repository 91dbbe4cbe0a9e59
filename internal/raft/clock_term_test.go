package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockTermIncreasesAndLeavesRoomForElections(t *testing.T) {
	var previous uint64
	for wallTime := clockTermOrigin.Add(time.Hour); wallTime.Year() < 2043; wallTime = wallTime.Add(7 * time.Hour) {
		term := GetClockTerm(wallTime)
		require.Greater(t, term, previous)
		require.Equal(t, GetGeneration(term), GetGeneration(term+generationLength/2))
		previous = term
	}
}

func TestClockTermIgnoresAWallTimeOutOfRange(t *testing.T) {
	for _, year := range []int{1970, 2025, 2044, 9999} {
		require.Zero(t, GetClockTerm(time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC)), year)
	}
}
