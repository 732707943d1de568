.PHONY: build test lint model mutate typescript generate clean

build:
	go build -o bin/ ./cmd/... ./examples/liquidator

test:
	go test ./...

lint:
	golangci-lint run ./...
	cd bench/baseline && golangci-lint run ./...
	shellcheck $(shell git ls-files '*.sh') .ci/run

# Needs spin.
model:
	spec/check.sh

mutate:
	go run ./cmd/oracle-sim mutate

# Needs Node.js 20 and Chromium.
typescript:
	cd sdk/typescript && npm ci && npm run check

# Needs protoc and protoc-gen-go.
generate:
	go generate ./...

clean:
	rm -rf bin dist out
