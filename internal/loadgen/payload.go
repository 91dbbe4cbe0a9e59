package loadgen

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"
)

// variation says how a telemetry field changes between the records of one vehicle.
type variation uint8

const (
	constant variation = iota // a property of the vehicle
	drifting                  // a position or a counter: rises with each record
	noisy                     // a sensor reading: independent in each record
)

// telemetryField is a number in [minimum, minimum+spread) / 10^decimals, or one of choices.
type telemetryField struct {
	name            string
	variation       variation
	minimum, spread uint64
	decimals        int
	choices         []string

	prefix [32]byte // `,"name":`, padded so that it is copied without a call
	scale  uint64   // 10^decimals
}

func init() {
	for index := range telemetryFields {
		field := &telemetryFields[index]
		copy(field.prefix[:], `,"`+field.name+`":`)
		field.scale = uint64(math.Pow10(field.decimals))
	}
}

// fourDigits holds the text of each number below 10,000 with leading zeros, in little-endian order.
var fourDigits = func() (table [10000]uint32) {
	for value := range uint32(len(table)) {
		table[value] = 0x30303030 | value/1000 | value/100%10<<8 | value/10%10<<16 | value%10<<24
	}
	return table
}()

// appendNumber is strconv.AppendUint in base 10, at a third of its cost for short numbers.
func appendNumber(buffer []byte, value uint64) []byte {
	if value >= 10000 {
		return binary.LittleEndian.AppendUint32(appendNumber(buffer, value/10000), fourDigits[value%10000])
	}
	text := fourDigits[value]
	zeroCount := bits.TrailingZeros32(text&0x0f0f0f0f|1<<24) / 8
	return binary.LittleEndian.AppendUint32(buffer, text>>(8*zeroCount))[:len(buffer)+4-zeroCount]
}

// telemetryFields resembles a fleet-management report. Values are independent, with the range and
// resolution of the real quantity; a choice is listed several times to make it more frequent.
var telemetryFields = [...]telemetryField{
	{name: "vehicle_id", minimum: 100000, spread: 900000},
	{name: "event_type", variation: noisy, choices: []string{"position", "position", "position", "position", "engine_status", "engine_status", "geofence_exit", "harsh_braking"}},
	{name: "trace_id", variation: noisy, minimum: 1e18, spread: 8e18},
	{name: "span_id", variation: noisy, minimum: 1e18, spread: 8e18},
	{name: "latitude", variation: drifting, minimum: 36000000, spread: 24000000, decimals: 6},
	{name: "longitude", variation: drifting, minimum: 1000000, spread: 28000000, decimals: 6},
	{name: "altitude_m", variation: noisy, spread: 1200},
	{name: "heading_deg", variation: noisy, spread: 360},
	{name: "speed_kmh", variation: noisy, spread: 950, decimals: 1},
	{name: "acceleration_g", variation: noisy, spread: 4000, decimals: 4},
	{name: "lateral_g", variation: noisy, spread: 3000, decimals: 4},
	{name: "vertical_g", variation: noisy, minimum: 8000, spread: 4000, decimals: 4},
	{name: "can_frame", variation: noisy, minimum: 1e18, spread: 8e18},
	{name: "steering_angle_deg", variation: noisy, spread: 9000, decimals: 2},
	{name: "gps_satellites", variation: noisy, minimum: 6, spread: 12},
	{name: "gps_hdop", variation: noisy, minimum: 6, spread: 20, decimals: 1},
	{name: "odometer_km", variation: drifting, minimum: 100000, spread: 9000000, decimals: 1},
	{name: "engine_rpm", variation: noisy, minimum: 600, spread: 1500},
	{name: "engine_load_percent", variation: noisy, spread: 101},
	{name: "engine_hours", variation: drifting, minimum: 10000, spread: 2000000, decimals: 2},
	{name: "coolant_temperature_c", variation: noisy, minimum: 78, spread: 20},
	{name: "oil_pressure_kpa", variation: noisy, minimum: 240, spread: 200},
	{name: "fuel_level_percent", variation: drifting, minimum: 50, spread: 950, decimals: 1},
	{name: "fuel_rate_l_per_h", variation: noisy, minimum: 20, spread: 450, decimals: 1},
	{name: "adblue_level_percent", minimum: 10, spread: 90},
	{name: "battery_voltage", variation: noisy, minimum: 262, spread: 24, decimals: 1},
	{name: "gear", variation: noisy, minimum: 1, spread: 12},
	{name: "cruise_control", variation: noisy, choices: []string{"active", "active", "standby", "off"}},
	{name: "driver_id", minimum: 10000, spread: 90000},
	{name: "driver_state", variation: noisy, choices: []string{"driving", "driving", "driving", "driving", "driving", "working", "available", "resting"}},
	{name: "shipment_id", minimum: 4000000000, spread: 90000000},
	{name: "shipment_status", choices: []string{"in_transit", "in_transit", "in_transit", "loading", "out_for_delivery", "delayed"}},
	{name: "origin_depot", choices: depots},
	{name: "destination_depot", choices: depots},
	{name: "gross_weight_kg", minimum: 14000, spread: 26000},
	{name: "trailer_type", choices: []string{"curtainsider", "refrigerated", "box", "container_chassis", "tanker"}},
	{name: "trailer_door", variation: noisy, choices: []string{"closed", "closed", "closed", "closed", "closed", "closed", "closed", "open"}},
	{name: "cargo_temperature_c", variation: noisy, minimum: 20, spread: 60, decimals: 1},
	{name: "ambient_temperature_c", variation: noisy, minimum: 80, spread: 150, decimals: 1},
	{name: "tire_front_left_kpa", variation: noisy, minimum: 820, spread: 60},
	{name: "tire_front_right_kpa", variation: noisy, minimum: 820, spread: 60},
	{name: "tire_rear_left_kpa", variation: noisy, minimum: 760, spread: 60},
	{name: "tire_rear_right_kpa", variation: noisy, minimum: 760, spread: 60},
	{name: "network_type", variation: noisy, choices: []string{"LTE", "LTE", "LTE", "5G", "EDGE"}},
	{name: "signal_strength_asu", variation: noisy, minimum: 20, spread: 60},
	{name: "firmware_version", choices: []string{"4.18.2", "4.18.2", "4.19.0", "5.0.3"}},
}

var depots = []string{"Rotterdam", "Hamburg", "Antwerp", "Lyon", "Milan", "Poznan", "Zaragoza", "Vienna", "Duisburg", "Brno", "Malmo", "Lille"}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// appendKey appends the key of a record. It includes the run, so that compaction by the records of
// another run cannot remove this run's.
func appendKey(buffer []byte, workload *Workload, run uint32, id recordID) []byte {
	buffer = append(buffer, workload.Name...)
	buffer = strconv.AppendUint(append(buffer, '-'), uint64(run), 36)
	buffer = strconv.AppendInt(append(buffer, '-'), int64(id.key), 10)
	if workload.DistinctKeys {
		buffer = strconv.AppendUint(append(buffer, '-'), uint64(id.sequence), 10)
	}
	return buffer
}

// appendValue appends a value of exactly workload.RecordBytes bytes.
func appendValue(buffer []byte, workload *Workload, identity stamp, now time.Time, random *rand.PCG) []byte {
	start := len(buffer)
	end := start + workload.RecordBytes
	buffer = append(buffer, make([]byte, stampBytes)...)
	if workload.Payload == Random {
		for len(buffer) < end {
			buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
		}
		buffer = buffer[:end]
	} else {
		buffer = appendTelemetry(buffer, end, identity, now, random)
	}
	identity.write(buffer[start:])
	return buffer
}

// appendTelemetry appends as many fields as fit before end, repeating the table with numbered names for
// a large record, and closes the object.
func appendTelemetry(buffer []byte, end int, identity stamp, now time.Time, random *rand.PCG) []byte {
	vehicle := mixBits(uint64(identity.run)<<32 | uint64(identity.id.key))
	complete := len(buffer)
	buffer = strconv.AppendInt(append(buffer, `,"timestamp_ms":`...), now.UnixMilli(), 10)
	for index := 0; len(buffer) < end; index++ {
		complete = len(buffer)
		field := &telemetryFields[index%len(telemetryFields)]
		buffer = slices.Grow(buffer, len(field.prefix))
		*(*[32]byte)(buffer[complete : complete+32]) = field.prefix
		buffer = buffer[:complete+len(field.name)+len(`,"":`)]
		if round := index / len(telemetryFields); round > 0 {
			buffer = append(appendNumber(append(buffer[:len(buffer)-len(`":`)], '_'), uint64(round)), `":`...)
		}
		var sample uint64
		switch field.variation {
		case constant:
			sample = mixBits(vehicle + uint64(index))
		case drifting:
			step := field.spread>>16 + 1
			sample = mixBits(vehicle+uint64(index))>>1 + uint64(identity.id.sequence)*step + random.Uint64()%step
		case noisy:
			sample = random.Uint64()
		}
		buffer = field.appendSample(buffer, sample)
	}
	buffer = buffer[:complete]
	for len(buffer) < end-1 {
		buffer = append(buffer, ' ')
	}
	return append(buffer, '}')
}

func (f *telemetryField) appendSample(buffer []byte, sample uint64) []byte {
	if f.choices != nil {
		return append(append(append(buffer, '"'), f.choices[sample%uint64(len(f.choices))]...), '"')
	}
	value := f.minimum + sample%f.spread
	if f.decimals == 0 {
		return appendNumber(buffer, value)
	}
	buffer = appendNumber(buffer, value/f.scale)
	// Adding scale keeps the fraction's leading zeros; the decimal point replaces the extra digit.
	point := len(buffer)
	buffer = appendNumber(buffer, f.scale+value%f.scale)
	buffer[point] = '.'
	return buffer
}

// GetCompressionRatio measures a workload's records under zstd at its default level, in 64 KiB blocks of
// one group's traffic. The defaults must be set.
func (w *Workload) GetCompressionRatio() (float64, error) {
	const blockBytes, blockCount = 64 << 10, 16
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return 0, err
	}
	sample, compressedBytes := w.buildSample(blockCount*blockBytes), 0
	for block := range slices.Chunk(sample, blockBytes) {
		compressedBytes += len(encoder.EncodeAll(block, nil))
	}
	return max(float64(len(sample))/float64(compressedBytes), 1), nil
}

// buildSample returns about byteCount bytes of one group's keys and values, or fewer if the payload file ends.
func (w *Workload) buildSample(byteCount int) (sample []byte) {
	if w.file != nil {
		for index := 0; index < len(w.file.records) && len(sample) < byteCount; index++ {
			record := w.file.records[index]
			sample = append(append(sample, w.file.keys[record.keyIndex]...), record.value...)
		}
		return sample
	}
	random := rand.NewPCG(1, 2)
	keysPerGroup := uint64(max(w.KeyCount/len(w.Groups), 1))
	for identity := (stamp{}); len(sample) < byteCount; identity.id.sequence++ {
		identity.id.key = int(random.Uint64() % keysPerGroup)
		identity.scheduled += time.Duration(random.Uint64() % uint64(13*time.Millisecond))
		sample = appendValue(appendKey(sample, w, 0, identity.id), w, identity, time.Unix(1.8e9, 0).Add(identity.scheduled), random)
	}
	return sample
}
