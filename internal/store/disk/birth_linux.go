package disk

import "golang.org/x/sys/unix"

// ReadBirthTimeNs returns when the file at path was created, or 0 if the kernel or the file system does not report that.
func ReadBirthTimeNs(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
