//go:build !linux

package disk

func readBirthTimeNs(string) int64 { return 0 }
