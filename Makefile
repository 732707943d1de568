.PHONY: build test long accuracy liar liar-typescript deadlines operations baseline race race-feed lab upgrade lint model mutate typescript generate clean
.PHONY: relay contract-tools test-contracts devnet-evm

build:
	go build -o bin/ ./cmd/... ./examples/liquidator ./check/cmd/oracle-check

test:
	go test ./...

# The exhaustive search of the voting rules, and every scripted attack.
long:
	go test ./internal/protocol/consensus ./internal/protocol/signing ./internal/faulttest/sim ./internal/faulttest/adversary -timeout 30m -long

# Every accuracy case of the feed. The recorded markets are replayed if MARKET_DATA exists.
MARKET_DATA = ../shared/market-data
accuracy:
	$(if $(wildcard $(MARKET_DATA)),,@echo "OMITTED: the replays of recorded markets, because MARKET_DATA ($(MARKET_DATA)) does not exist")
	go test ./internal/feed -timeout 30m -long $(if $(wildcard $(MARKET_DATA)),-market-data $(abspath $(MARKET_DATA)))

# A simulation runs on one goroutine, and the two packages of simulator tests take 6 minutes under the race detector.
# The lying-endpoint suite limits the duration of each read, so it runs after the others.
race:
	go test -race $$(go list ./... | grep -v -e /faulttest/sim$$ -e /protocol/replica$$ -e /internal/feed$$ -e /faulttest/liar$$)
	go test -race ./internal/faulttest/liar

# The feed's tests take as long as all others together, mostly in virtual time.
race-feed:
	go test -race ./internal/feed -timeout 30m

# The Go SDK and a gateway beside a lying endpoint.
liar:
	go test ./internal/faulttest/liar -seeds 100

# The TypeScript SDK likewise. Needs `make typescript` first.
liar-typescript:
	cd sdk/typescript && npm run test:liar

# Power losses and rolling restarts on real processes, which must skip no round.
deadlines:
	go test ./test -run 'PowerLossResumes|RollingRestart' -args -deadlines

# The operator's manual, on a network that is over 14 days old.
operations:
	go test ./test/operations -args -old-network

baseline:
	cd bench/baseline && go test ./...

# Runs the small scenarios on real processes.
lab:
	go run ./cmd/oracle-lab suite scenarios/small-*.toml --parallel 3 --out out/lab

# Upgrades a network of each earlier release in place. Needs those commits in the Git history.
RELEASES = df30b80 0fe89c5 4f00945 9cdf2d5
upgrade: $(RELEASES:%=upgrade-from-%)

upgrade-from-%:
	rm -rf out/$* && mkdir -p out/$*
	git archive $* | tar -x -C out/$*
	cd out/$* && go build -buildvcs=false ./cmd/oracle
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

# Needs protoc and protoc-gen-go.
generate:
	go generate ./...

clean:
	rm -rf bin dist out
