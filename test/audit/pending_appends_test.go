package main

import "testing"

func TestDeliveryReportsAreMatchedByKey(t *testing.T) {
	sent := make(chan Append, 4)
	for _, id := range []string{"java/0", "java/1", "java/2", "java/3"} {
		sent <- Append{Records: []Record{{ID: id}}}
	}
	pending := pendingAppends{sent: sent}
	for _, report := range []struct{ suffix, expectedID string }{
		{" with key java/1", "java/1"},
		{" with key java/0", "java/0"},
		{" on broker 1", "java/2"},
		{" with key java/0", ""},
		{" with key java/3", "java/3"},
	} {
		line := "Message delivered to partition 1 (offset 7)" + report.suffix
		actualID := ""
		if attempt, isPending := pending.takeAppend(deliveryPattern.FindStringSubmatch(line)[2]); isPending {
			actualID = attempt.Records[0].ID
		}
		if actualID != report.expectedID {
			t.Errorf("%q matched record %q, expected %q", line, actualID, report.expectedID)
		}
	}
}
