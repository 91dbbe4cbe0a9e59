package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

func getClockPath(n *node) string { return filepath.Join(n.disk.directory, "clock") }

// setClockOffset steps the wall clock of a node that runs pacelog-instrumented; see the script build.
func setClockOffset(n *node, offset time.Duration) {
	file, err := os.OpenFile(getClockPath(n), os.O_CREATE|os.O_WRONLY, 0o600) // A truncation would end the mapping.
	mustSucceed(err)
	defer file.Close()
	mustSucceed(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)))
}

// hasClockOffset checks the Date header of a response.
func hasClockOffset(n *node, offset time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := openRequest(ctx, n, "/healthz", nil, http.Header{})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	return err == nil && (time.Until(date)-offset).Abs() < 2*requestTimeout
}

// stepOneClock gives the leader of the topic with retention by age a wrong clock, during other faults.
func stepOneClock(c *cluster) {
	const day = 24 * time.Hour
	n := c.nodes[c.describeGroup(Group{Topic: "aged"}).Leader-1]
	offset := []time.Duration{time.Minute, 3 * time.Hour, 400 * day}[rand.N(3)] * time.Duration(1-2*rand.N(2))
	endFault := c.recordFault("wrong-clock", fmt.Sprint(n, " by ", offset))
	setClockOffset(n, offset)
	isStepped := waitUntil(recoveryTimeout, func() bool { return hasClockOffset(n, offset) })
	c.history.addAssertion(promiseRetentionAge, fmt.Sprintf("the clock of node %v is wrong by %v", n, offset), true, isStepped)
	time.Sleep(5 * time.Second)
	injectOverlappingFaults(c)
	setClockOffset(n, 0)
	endFault()
	c.waitUntilHealthy() // Until then a node may remember this clock, and see two wrong ones.
}
