// Package examples has programs that use the SDK, and the tests of the integration guides and of docs/worked-example.md.
package examples
