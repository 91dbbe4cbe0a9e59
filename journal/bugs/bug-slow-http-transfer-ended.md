# Slow but steady HTTP transfers were ended as stalled

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. A chunked upload at 16 KiB/s got 408, and a
download at 40 kbit/s was cut.

## Cause

The 30 s applied to one call. A read waits until a chunk fills its buffer, and a write until the kernel has taken 256 KiB.

## Fix

Each read of an HTTP/1 socket extends its upload's deadline. A blocked write tries again every second, and fails after 30 s without
progress. An HTTP/2 stream can stall on a busy socket, so it keeps its own deadline, and must move 16 KiB in 30 s.

## Tests

`TestOnlyAPauseEndsAChunkedUpload`, `TestOnlyAPauseEndsADownload`
