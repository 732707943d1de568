//go:build !cgo

package requirecgo

var _ int = "the oracle needs cgo: set CGO_ENABLED=1 and install a C compiler"
