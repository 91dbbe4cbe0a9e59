package cli

import "golang.org/x/sys/unix"

func hasSocketRetransmits(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0
}

func getSocketSendProgress(descriptor int) sendProgress {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendProgress{}
	}
	return sendProgress{acknowledgedBytes: info.Bytes_acked, hasBacklog: info.Unacked > 0 || info.Notsent_bytes > 0}
}
