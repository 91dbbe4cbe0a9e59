package controller

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
)

func TestEvictedReleaseTimeAppliesToEveryName(t *testing.T) {
	catalog := &Catalog{SettingOverrides: map[string]string{}}
	releaseNames := func(first, last int64) {
		for number := first; number <= last; number++ {
			recordNameRelease(catalog.SettingOverrides, strconv.FormatInt(number, 10), uint64(2*number), time.UnixMilli(number))
		}
	}
	releaseNames(1, maxReleasedNameCount)
	require.EqualValues(t, 1, catalog.GetNameReleaseTime("1"))
	require.Zero(t, catalog.GetNameReleaseTime("unused"))

	releaseNames(maxReleasedNameCount+1, maxReleasedNameCount+10)
	require.Len(t, catalog.SettingOverrides, 2*(maxReleasedNameCount+1))
	require.EqualValues(t, 10, catalog.GetNameReleaseTime("1"))
	require.EqualValues(t, 11, catalog.GetNameReleaseTime("11"))
	require.EqualValues(t, 20, catalog.GetReleasedTerm("1"))
	require.EqualValues(t, 22, catalog.GetReleasedTerm("11"))
}

func TestEvictedTermOfARecoveredTopicAppliesToNoOtherName(t *testing.T) {
	catalog := &Catalog{SettingOverrides: map[string]string{}}
	recordNameRelease(catalog.SettingOverrides, "recovered", raft.GetFirstTerm(1), time.UnixMilli(1))
	require.Equal(t, raft.GetFirstTerm(1), catalog.GetReleasedTerm("recovered"))
	for number := range maxReleasedNameCount {
		recordNameRelease(catalog.SettingOverrides, strconv.Itoa(number), 3, time.UnixMilli(2))
	}
	require.Less(t, catalog.GetReleasedTerm("unused"), raft.GetFirstTerm(1))
	require.Equal(t, raft.GetFirstTerm(1), catalog.GetReleasedTerm("recovered"))
}

func TestReleasedTermsOfRecoveredTopicsAreBounded(t *testing.T) {
	catalog := &Catalog{SettingOverrides: map[string]string{}}
	for number := range 1100 {
		recordNameRelease(catalog.SettingOverrides, strconv.Itoa(number), raft.GetFirstTerm(1)+uint64(number), time.UnixMilli(1))
	}
	require.Len(t, catalog.SettingOverrides, maxReleasedNameCount+maxRecoveredNameCount+2)
	for number := range 1100 {
		require.GreaterOrEqual(t, catalog.GetReleasedTerm(strconv.Itoa(number)), raft.GetFirstTerm(1)+uint64(number))
	}
}
