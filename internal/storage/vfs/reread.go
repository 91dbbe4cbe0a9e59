package vfs

import "errors"

// ConfirmDamage calls read, and once more if that returns ErrDamaged. One wrong read does not show what the disk holds.
func ConfirmDamage[T any](read func() (T, error)) (T, error) {
	result, err := read()
	if errors.Is(err, ErrDamaged) {
		return read()
	}
	return result, err
}
