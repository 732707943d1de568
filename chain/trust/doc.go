// Package trust decides which headers belong to the chain of a root of trust. It does no I/O: the caller supplies
// unverified documents through a Source, the time through a function, and stores the Checkpoint itself.
package trust
