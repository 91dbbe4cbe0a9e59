package catchup

// externalRequest asks for catch-up bytes that arrive outside the engine's protocol.
type externalRequest struct {
	bytes int64
	send  func(release func())
}

// RequestReceiveWindow calls send once the receive window and the cap have room for byteCount, ahead of the streams.
// The caller calls release once the reply has arrived or timed out, and bounds the number of its requests.
func (e *Engine) RequestReceiveWindow(byteCount int64, send func(release func())) {
	e.receiver.externalRequests = append(e.receiver.externalRequests, externalRequest{byteCount, send})
	e.receiver.sendExternalRequests()
}

// sendExternalRequests returns false if one still waits.
func (r *receiver) sendExternalRequests() bool {
	for len(r.externalRequests) > 0 {
		request := r.externalRequests[0]
		if !r.hasRoom(request.bytes) {
			return false
		}
		r.externalRequests = r.externalRequests[1:]
		r.addExternalBytes(request.bytes)
		request.send(func() { r.addExternalBytes(-request.bytes) })
	}
	return true
}

func (r *receiver) addExternalBytes(byteCount int64) {
	r.externalBytes += byteCount
	r.window.usedBytes += byteCount
	r.totals.PeakInflightBytes = max(r.totals.PeakInflightBytes, r.getInflightBytes())
}

// hasRoom lets only a single request that is larger than the cap pass it, and then alone.
func (r *receiver) hasRoom(byteCount int64) bool {
	inflightBytes := r.getInflightBytes()
	return (inflightBytes == 0 || inflightBytes+byteCount <= r.window.maxBytes) && r.window.hasRoom(byteCount)
}
