// Package examples has programs that use the SDK, and the test that runs every snippet of docs/sdk.md.
package examples
