package transport

import "net"

// configureSocket keeps the defaults on macOS, which serves development only.
func configureSocket(net.Conn, Lane) error { return nil }
