package load

import "time"

// Device is what the node has measured of its disk: the time that each part of an operation occupies it.
type Device struct {
	// BytesPerSecond is the bandwidth of large transfers. It is 0 if nothing has been measured.
	BytesPerSecond float64       `json:"bytes_per_second"`
	RequestTime    time.Duration `json:"request_ns"`
	SyncTime       time.Duration `json:"sync_ns"`
}

// GetTime returns for how long the given work occupies the device.
func (d Device) GetTime(byteCount, requestCount, syncCount float64) time.Duration {
	total := requestCount*float64(d.RequestTime) + syncCount*float64(d.SyncTime)
	if d.BytesPerSecond > 0 {
		total += byteCount / d.BytesPerSecond * float64(time.Second)
	}
	return time.Duration(total)
}
