package main

import (
	"context"
	"log"
	"os/exec"
	"strconv"
	"strings"
)

// usageSample is what servers used in one window. The kernel counts it, so it is comparable between systems.
type usageSample struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	DiskBytes     float64 `json:"disk_bytes"`
	PeerBytes     float64 `json:"peer_bytes"`
	PeerPackets   float64 `json:"peer_packets"`
	ResidentBytes float64 `json:"resident_bytes"` // of the largest server
}

func (u *usageSample) addServer(other usageSample) {
	u.CPUSeconds += other.CPUSeconds
	u.DiskBytes += other.DiskBytes
	u.PeerBytes += other.PeerBytes
	u.PeerPackets += other.PeerPackets
	u.ResidentBytes = max(u.ResidentBytes, other.ResidentBytes)
}

type traffic struct{ byteCount, packetCount float64 }

// serverUsage holds the counters of the previous window.
type serverUsage struct {
	pidPath, peerAddress string

	pid                   int
	cpuSeconds, diskBytes float64
	connections           map[string]traffic // by remote address
}

// takeSample returns zero while the server is down.
func (s *serverUsage) takeSample(ctx context.Context) usageSample {
	process, err := findServer(s.pidPath)
	if err != nil {
		return usageSample{}
	}
	stat, statErr := process.Stat()
	transfers, err := process.IO()
	if statErr != nil || err != nil {
		return usageSample{}
	}
	if process.PID != s.pid {
		s.pid, s.cpuSeconds, s.diskBytes = process.PID, 0, 0
	}
	// Each connection is counted once, in both directions, by the server that accepted it.
	sockets, err := exec.CommandContext(ctx, "ss", "-tinHO", "state", "established", "src", s.peerAddress).Output()
	if err != nil {
		log.Printf("list the connections of %s with ss: %v", s.peerAddress, err)
	}
	peer := s.countTraffic(string(sockets))
	sample := usageSample{
		CPUSeconds: stat.CPUTime() - s.cpuSeconds, DiskBytes: float64(transfers.WriteBytes) - s.diskBytes,
		PeerBytes: peer.byteCount, PeerPackets: peer.packetCount, ResidentBytes: float64(stat.ResidentMemory()),
	}
	s.cpuSeconds, s.diskBytes = stat.CPUTime(), float64(transfers.WriteBytes)
	return sample
}

// countTraffic takes the output of ss, and returns the increase since the previous call.
func (s *serverUsage) countTraffic(sockets string) (increase traffic) {
	const remoteAddressIndex = 3
	previous := s.connections
	s.connections = map[string]traffic{}
	for line := range strings.Lines(sockets) {
		fields := strings.Fields(line)
		if len(fields) <= remoteAddressIndex {
			continue
		}
		var total traffic
		for _, field := range fields {
			name, text, _ := strings.Cut(field, ":")
			switch value, _ := strconv.ParseFloat(text, 64); name {
			case "bytes_sent", "bytes_received":
				total.byteCount += value
			case "segs_out", "segs_in":
				total.packetCount += value
			}
		}
		remote := fields[remoteAddressIndex]
		s.connections[remote] = total
		increase.byteCount += total.byteCount - previous[remote].byteCount
		increase.packetCount += total.packetCount - previous[remote].packetCount
	}
	return increase
}
