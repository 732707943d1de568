.PHONY: build test test-heavy long accuracy faultproxy faultproxy-typescript deadlines operations baseline race race-heavy race-client race-feed lab lab-upgrade upgrade lint model mutate typescript generate clean
.PHONY: releases compile-tests package test-package relay contract-tools test-contracts devnet-evm

build:
	go build -o bin/ ./cmd/... ./examples/liquidator ./check/cmd/oracle-check

test:
	go test -timeout 60m ./...

# These packages take most of the processor time and disk syncs, and have no deadline in real time.
SIMULATION_PACKAGES = ./internal/faulttest/sim ./internal/protocol/replica ./internal/protocol/scenarios/... ./internal/feed
HEAVY_PACKAGES = ./chain/... ./internal/store/... ./internal/protocol/consensus ./internal/protocol/signing ./internal/faulttest/adversary \
	./internal/faulttest/byzantine ./cmd/oracle-sim

# `make test` takes these results from Go's cache afterwards, so its tests of real processes have the machine to themselves.
test-heavy:
	go test $(SIMULATION_PACKAGES) $(HEAVY_PACKAGES) -timeout 60m

# The exhaustive search of the voting rules, and every scripted attack.
long:
	go test ./internal/protocol/consensus ./internal/protocol/signing ./internal/protocol/scenarios/*/ ./internal/faulttest/adversary -timeout 60m -long

# Every accuracy case of the feed. The recorded markets are replayed if MARKET_DATA exists.
MARKET_DATA = ../shared/market-data
accuracy:
	$(if $(wildcard $(MARKET_DATA)),,@echo "OMITTED: the replays of recorded markets, because MARKET_DATA ($(MARKET_DATA)) does not exist")
	go test ./internal/feed -timeout 60m -long $(if $(wildcard $(MARKET_DATA)),-market-data $(abspath $(MARKET_DATA)))

# These packages run the programs as separate processes, which are built without the race detector.
# It would slow only their vendors, proxies and readers, until these miss the timeouts of the programs.
PROCESS_PACKAGES = ./test/... ./internal/faulttest/faultproxy

# These are slow, and each of their simulations or searches runs on one goroutine, so the race detector has nothing to find.
# `go test` without -race runs them. Remove a name if its test begins to share data between goroutines.
SEQUENTIAL_TESTS = \
	TestEveryHonestMemberVotesForAnHonestProposalUnlessAThirdIsOmitted TestClosedMemberVotesOnlyForFrozenCommitsAndOmitsOnlyWaivedOnes \
	TestEveryRestartKeepsWhatCanBeCertifiedAndCanBeDecided TestFenceCoversEverySlotThatAnEarlierProcessCouldOpen \
	TestAllExecutionsAreSafeAndMakeProgress TestFaultyThirdBesideAbstentionsEqualsAFrozenPriceOfMisledMembers \
	TestEveryChoiceOfEveryFieldIsSent TestGeneratorDrawsEveryChoice TestSearchFindsNoViolation TestStoredAttacksFail \
	TestLateProposalsOfAFaultyLeaderViolateNoInvariant TestAttackReplaysFromItsFile TestShrinkingKeepsOnlyTheCause \
	TestEachBehaviorFiresAndReachesHonestMembers TestLeaderBehaviorsChangeTheProposals TestSignerRefusesNoHonestMember \
	TestSlowestAttackIsStoredAndReplays TestSlowEntriesAndPacketLossMissNoDeadline \
	TestQuietPairsStayPricedAcrossACleanRestart TestQuietPairsStayPricedAcrossAPowerLoss TestStreamsThatFreezeShortlyBeforeASamplePriceNothing
RACE_FLAGS = -race -skip '^($(subst $() ,|,$(SEQUENTIAL_TESTS)))$$'

# A simulation runs on one goroutine, and the packages of simulator tests take 6 minutes under the race detector.
race:
	go test $(RACE_FLAGS) -timeout 30m $(filter-out $(shell go list $(SIMULATION_PACKAGES) $(HEAVY_PACKAGES) $(PROCESS_PACKAGES) ./client),$(shell go list ./...))
	go test -race ./internal/faulttest/faultproxy -run RunningView

# Compiles the tests, so that no compiler runs beside those with timeouts in real time.
compile-tests:
	go test -run '^$$' ./... >/dev/null
	go test -race -run '^$$' ./... >/dev/null
	cd relay && go test -run '^$$' ./... >/dev/null

race-heavy:
	go test $(RACE_FLAGS) $(HEAVY_PACKAGES) -timeout 60m

# Two threads that fire timers of one synctest bubble can abort the race detector (golang/go#78156), as hedged reads do.
race-client:
	go test -race ./client -cpu 1 -parallel 1

# The feed's tests take as long as all others together, mostly in virtual time.
race-feed:
	go test $(RACE_FLAGS) ./internal/feed -timeout 60m

# The Go SDK and a gateway beside a faulty endpoint.
faultproxy:
	go test -timeout 60m ./internal/faulttest/faultproxy -seeds 100 -durations

# The TypeScript SDK likewise. Needs `make typescript` first. The 15 clients of a case share one thread, and need up to 4 s of
# a fast core. On a slower one, FAULTPROXY_FLAGS="-request-timeout 15s" scales all faults and limits.
faultproxy-typescript:
	cd sdk/typescript && npm run test:faultproxy -- $(FAULTPROXY_FLAGS)

# Power losses and rolling restarts on real processes, which must skip no round.
deadlines:
	go test ./test -run 'PowerLoss.*Resumes|RollingRestart' -args -deadlines

# The operator's manual, on a network that is over 14 days old.
operations:
	go test ./test/operations -args -old-network

baseline:
	cd bench/baseline && go test ./...

# Runs the small scenarios on real processes.
lab:
	go run ./cmd/oracle-lab suite scenarios/small-*.toml --parallel 3 --out out/lab

# The main job with 4 validators. Needs `make upgrade-from-9cdf2d5` first.
lab-upgrade:
	go run ./cmd/oracle-lab run scenarios/upgrade-small.toml --old-oracle out/9cdf2d5/oracle --out out/lab-upgrade

# Upgrades a network of each earlier release in place. Needs those commits in the Git history.
RELEASES = df30b80 0fe89c5 4f00945 9cdf2d5 b6434fc0
upgrade: $(RELEASES:%=upgrade-from-%)

releases: $(RELEASES:%=out/%/oracle)

out/%/oracle:
	rm -rf out/$* && mkdir -p out/$*
	git archive $* | tar -x -C out/$*
	cd out/$* && go build -buildvcs=false ./cmd/oracle

upgrade-from-%: out/%/oracle
	go test ./test/operations -run Upgrade -args -previous-binary $(CURDIR)/out/$*/oracle

lint:
	golangci-lint run ./...
	cd bench/baseline && golangci-lint run ./...
	cd relay && golangci-lint run ./...
	shellcheck $(shell git ls-files '*.sh') .ci/run

# Needs spin.
model:
	spec/check.sh

mutate:
	go run ./cmd/oracle-sim mutate

# Needs Node.js 20 and Chromium.
typescript:
	cd sdk/typescript && npm ci && npm run check

# The relayer has its own module, which keeps go-ethereum out of the other programs.
relay:
	cd relay && go build -o ../bin/ ./cmd/oracle-relay

# Installs solc, anvil, solhint and Aave into contracts/node_modules. Needs Node.js 20.
contract-tools: contracts/node_modules/.package-lock.json
contracts/node_modules/.package-lock.json: contracts/package-lock.json
	cd contracts && npm ci --ignore-scripts --no-audit --no-fund

# Prints the gas table, and ends with a liquidation in Aave on a devnet.
test-contracts: contract-tools
	cd sdk/typescript && npm ci --ignore-scripts --no-audit --no-fund --loglevel error && npm run --silent build
	cd contracts && npm run --silent lint && npm run --silent compile
	cd relay && go mod tidy -diff && go test -count 1 -run TestGasTable -v ./internal/contract && go test -count 1 -skip TestGasTable ./...

# Runs a devnet with a local EVM node, the contracts and a relayer. DEVNET_FLAGS are those of `oracle-relay devnet`.
devnet-evm: contract-tools relay
	go build -o bin/ ./cmd/oracle
	exec bin/oracle-relay devnet --oracle bin/oracle --anvil contracts/node_modules/@foundry-rs/anvil-*/bin/anvil $(DEVNET_FLAGS)

# Builds the archive, the Debian package, the relayer's archive and the packages of both SDKs into dist/. Needs Node.js 20.
package:
	deploy/package.sh

# Installs them outside the checkout, and reads a price with each. Needs root.
test-package: package
	deploy/check-packages.sh

# Needs protoc and protoc-gen-go.
generate:
	go generate ./...

clean:
	rm -rf bin dist out
