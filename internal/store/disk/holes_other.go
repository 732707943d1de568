//go:build !linux

package disk

import "os"

// DiscardPrefix does nothing on this system.
func DiscardPrefix(*os.File, int64) error { return nil }
