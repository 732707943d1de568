// Package version identifies the running binary.
package version

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// release is set by the linker in a release build.
var release string

// GetRelease returns the release's tag, or the module version of a build from source.
var GetRelease = sync.OnceValue(func() string {
	var moduleVersion string
	if build, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = build.Main.Version
	}
	return cmp.Or(release, moduleVersion, "(devel)")
})
