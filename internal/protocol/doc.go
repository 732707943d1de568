// Package protocol groups the pure protocol. Packages consensus, pool and recovery decide what may
// be signed. The others decide when, and to whom it goes. Package replica joins them.
package protocol
