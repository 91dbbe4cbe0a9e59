package transport

import "net"

// configureSocket keeps the defaults on macOS, which serves development only.
func configureSocket(net.Conn, Lane, bool) error { return nil }

func supportsShortRetransmission(net.Conn) bool { return false }
