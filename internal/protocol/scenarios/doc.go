// Package scenarios is the harness of the scripted protocol tests, which run in the simulator of package sim. The simulator
// checks every invariant, and each test adds the outcome that its attack or fault aims at. Only tests import this package.
//
// The tests are in one directory per behavior:
//
//   - pacing: when rounds start, under wrong clocks, short periods and handovers.
//   - inclusion: whose reports a round counts, and how long it waits for them.
//   - voting: closures, leaders, aggregators and certificates.
//   - load: rounds under floods of requests, large reveals and limited links.
//   - sync: how a node that is behind catches up.
//   - recovery: crashes, lost disks and outages.
package scenarios
