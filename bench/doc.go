// Package bench holds the load benchmarks of the HTTP API. Each pins its server to the CPUs in
// ORACLE_BENCH_SERVER_CPUS (default 0-7) with taskset, so run the benchmark itself on others:
//
//	taskset -c 8-31 go test ./bench -run '^$' -bench . -benchtime 1x
//
// BenchmarkHistoryQueries serves from the benchmark's process, and needs 10 GB of temporary files and 5 minutes.
// Command load, in this directory, measures a running network through the SDK.
package bench
