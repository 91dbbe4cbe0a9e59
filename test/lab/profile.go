package lab

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pacelog/test/lab/throttle"
)

// Size is a number of bytes, written as 8GB, 100MiB or 300Mbit. As a rate it is per second.
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	number, isBits := strings.CutSuffix(string(text), "bit")
	size, err := humanize.ParseBytes(number)
	if err != nil || size > math.MaxInt64 || strings.Contains(number, ",") {
		return fmt.Errorf("size %q does not have the form 8GB, 100MiB or 300Mbit", text)
	}
	if *s = Size(size); isBits {
		*s /= 8
	}
	return nil
}

// profiles are the hardware of one node.
var profiles = map[string]throttle.Limits{
	"lab":  {DiskBytesPerSecond: 100 << 20, SyncLatency: time.Millisecond, NetworkBytesPerSecond: 1e9 / 8, Delay: 500 * time.Microsecond},
	"slow": {DiskBytesPerSecond: 20 << 20, SyncLatency: 4 * time.Millisecond, NetworkBytesPerSecond: 300e6 / 8, Delay: 4 * time.Millisecond},
	"none": {},
}

// LimitOverrides replaces some of a profile's values. Zero lifts a limit.
type LimitOverrides struct {
	DiskRate    *Size          `yaml:"disk_rate"`
	SyncLatency *time.Duration `yaml:"fsync"`
	RequestTime *time.Duration `yaml:"disk_request"`
	NetworkRate *Size          `yaml:"network_rate"`
	Delay       *time.Duration `yaml:"delay"`
	Jitter      *time.Duration `yaml:"jitter"`
}

func (o LimitOverrides) apply(limits throttle.Limits) throttle.Limits {
	if o.DiskRate != nil {
		limits.DiskBytesPerSecond = int64(*o.DiskRate)
	}
	if o.SyncLatency != nil {
		limits.SyncLatency = *o.SyncLatency
	}
	if o.RequestTime != nil {
		limits.RequestTime = *o.RequestTime
	}
	if o.NetworkRate != nil {
		limits.NetworkBytesPerSecond = int64(*o.NetworkRate)
	}
	if o.Delay != nil {
		limits.Delay = *o.Delay
	}
	if o.Jitter != nil {
		limits.Jitter = *o.Jitter
	}
	return limits
}

func (o LimitOverrides) validate() error {
	if limits := o.apply(throttle.Limits{}); min(limits.SyncLatency, limits.RequestTime, limits.Delay, limits.Jitter) < 0 {
		return fmt.Errorf("fsync %v, disk_request %v, delay %v and jitter %v must not be negative",
			limits.SyncLatency, limits.RequestTime, limits.Delay, limits.Jitter)
	}
	return nil
}

func formatLimits(limits throttle.Limits) string {
	disk, network := "unlimited", "unlimited"
	if limits.DiskBytesPerSecond > 0 {
		disk = humanize.IBytes(uint64(limits.DiskBytesPerSecond)) + "/s"
	}
	if limits.RequestTime > 0 {
		disk += fmt.Sprintf(" and %v per request", limits.RequestTime)
	}
	if limits.NetworkBytesPerSecond > 0 {
		network = humanize.SI(float64(8*limits.NetworkBytesPerSecond), "bit/s")
	}
	return fmt.Sprintf("disk %s, fsync %v, network %s, delay %v, jitter %v", disk, limits.SyncLatency, network, limits.Delay, limits.Jitter)
}
