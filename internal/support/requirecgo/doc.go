// Package requirecgo names the cause when a build without cgo fails. The BLS library fails first,
// with an unrelated message, so no package that imports it can do that.
package requirecgo
