//go:build !linux

package disk

// ReadBirthTimeNs returns 0, for an unknown time.
func ReadBirthTimeNs(string) int64 { return 0 }
