package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorSize = 512

// machineCounters is a reading of the kernel's cumulative counters. Times are seconds.
type machineCounters struct {
	Time          float64            `json:"time"` // Unix seconds
	CoreCount     int                `json:"cores"`
	BusyTime      float64            `json:"busy"`
	StealTime     float64            `json:"steal"`
	ServerID      int                `json:"pid"`
	ServerTime    float64            `json:"server"`
	RunQueueTime  float64            `json:"run_queue"` // for which the server's threads have waited for a core
	DiskBusyTimes map[string]float64 `json:"disk_busy"`
	DiskBytes     map[string]float64 `json:"disk_bytes"`
	NetworkBytes  map[string]float64 `json:"network_bytes"`
}

// findServer returns the process whose ID is in the file at pidPath.
func findServer(pidPath string) (procfs.Proc, error) {
	content, readErr := os.ReadFile(pidPath)
	pid, parseErr := strconv.Atoi(strings.TrimSpace(string(content)))
	if err := errors.Join(readErr, parseErr); err != nil {
		return procfs.Proc{}, err
	}
	return procfs.NewProc(pid)
}

// readMachineCounters leaves the server's counters zero while it is down.
func readMachineCounters(pidPath string) (machineCounters, error) {
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, devicesErr); err != nil {
		return machineCounters{}, err
	}
	stat, statErr := proc.Stat()
	disks, disksErr := devices.ProcDiskstats()
	links, linksErr := proc.NetDev()
	cpu := stat.CPUTotal
	counters := machineCounters{
		Time: getUnixSeconds(time.Now()), CoreCount: len(stat.CPU),
		BusyTime: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, StealTime: cpu.Steal,
		DiskBusyTimes: map[string]float64{}, DiskBytes: map[string]float64{}, NetworkBytes: map[string]float64{},
	}
	for _, disk := range disks {
		if disk.WriteIOs > 0 {
			counters.DiskBusyTimes[disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
			counters.DiskBytes[disk.DeviceName] = float64(disk.ReadSectors+disk.WriteSectors) * sectorSize
		}
	}
	for name, link := range links {
		counters.NetworkBytes[name] = float64(link.RxBytes + link.TxBytes)
	}
	if server, err := findServer(pidPath); err == nil {
		// The server and its threads may end at any time, which leaves their counters zero.
		serverStat, _ := server.Stat()
		threads, _ := procfs.AllThreads(server.PID)
		counters.ServerID, counters.ServerTime = server.PID, serverStat.CPUTime()
		for _, thread := range threads {
			schedule, _ := thread.Schedstat()
			counters.RunQueueTime += float64(schedule.WaitingNanoseconds) / 1e9
		}
	}
	return counters, errors.Join(statErr, disksErr, linksErr)
}

const utilizationHeader = "server%\tother%\tsteal%\tidle%\tqueued\tdisk%\tdisk_MB/s\tnet_MB/s\t"

// formatUtilization describes the time from start to end, under utilizationHeader. Of several disks or links, it shows the busiest.
func formatUtilization(start, end machineCounters) string {
	if start.ServerID != end.ServerID {
		start.ServerTime, start.RunQueueTime = 0, 0
	}
	seconds := end.Time - start.Time
	getLargestRate := func(before, after map[string]float64) (rate float64) {
		for name, value := range after {
			rate = max(rate, (value-before[name])/seconds)
		}
		return rate
	}
	percentPerSecond := 100 / seconds / float64(end.CoreCount)
	server, busy := (end.ServerTime-start.ServerTime)*percentPerSecond, (end.BusyTime-start.BusyTime)*percentPerSecond
	steal := (end.StealTime - start.StealTime) * percentPerSecond
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t", server, busy-server, steal, 100-busy-steal,
		(end.RunQueueTime-start.RunQueueTime)/seconds, 100*getLargestRate(start.DiskBusyTimes, end.DiskBusyTimes),
		getLargestRate(start.DiskBytes, end.DiskBytes)/1e6, getLargestRate(start.NetworkBytes, end.NetworkBytes)/1e6)
}
