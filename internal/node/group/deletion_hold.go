package group

import "time"

// MaxDeletionHold bounds a backup's hold of DeleteRecords, and the wait of one request. It is below the request
// timeout of Kafka's admin clients.
const MaxDeletionHold = 15 * time.Second
