package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
)

// retainedRounds is the number of rounds before the newest commit set that can still complete.
const retainedRounds = 3

// messageSets indexes messages by phase, then by member.
type messageSets map[phase]map[int]message

func (s messageSets) addMessage(m message) {
	if s[m.phase] == nil {
		s[m.phase] = map[int]message{}
	}
	if _, exists := s[m.phase][m.member]; !exists {
		s[m.phase][m.member] = m
	}
}

// sortPhases orders the phases by round, so that block execution is deterministic.
func (s messageSets) sortPhases() []phase {
	return slices.SortedFunc(maps.Keys(s), func(a, b phase) int {
		return bytes.Compare(append(encodeHeader(a, 0)[1:], a.kind), append(encodeHeader(b, 0)[1:], b.kind))
	})
}

// oracleApp is the ABCI application. A block fixes a phase if it contains valid
// messages of that phase from more than 2/3 of the stake.
type oracleApp struct {
	abci.BaseApplication
	settings   settings
	publicKeys []crypto.PubKey
	stakes     []int64
	totalStake int64

	// Callbacks run inside FinalizeBlock with mutex held.
	onCommitSet func(round uint64, members map[int]message)
	onMedians   func(round uint64, height int64, revealCount int, medians []byte)

	mutex       sync.Mutex
	fixed       messageSets // Replicated state; rebuilt by block replay after a restart.
	oldestRound uint64
	pool        messageSets // Messages with a verified signature that no block has fixed.
	outbox      []message   // This validator's messages, for vote extensions.
	poolChanged chan struct{}
}

func (a *oracleApp) sumStake(set map[int]message) (stake int64) {
	for member := range set {
		stake += a.stakes[member]
	}
	return stake
}

func (a *oracleApp) hasQuorum(set map[int]message) bool { return 3*a.sumStake(set) > 2*a.totalStake }

func (a *oracleApp) isOpen(p phase) bool { return p.round >= a.oldestRound && a.fixed[p] == nil }

// filterValid removes the reveals that do not match a commit in a finalized commit set.
func (a *oracleApp) filterValid(p phase, set map[int]message) map[int]message {
	if p.kind == kindReveal {
		commits := a.fixed[phase{kindCommit, p.round}]
		set = maps.Clone(set)
		maps.DeleteFunc(set, func(member int, reveal message) bool {
			commitment := computeCommitment(reveal.payload, p.round, member)
			return !bytes.Equal(commits[member].payload, commitment[:])
		})
	}
	return set
}

// admitMessages verifies the concatenated messages in data and adds those of open phases to the pool.
func (a *oracleApp) admitMessages(data []byte) (openCount int, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(data) > 0 {
		m, err := decodeMessage(data, len(a.stakes), a.settings.pairCount)
		if err != nil {
			return 0, err
		}
		data = data[len(m.encoded):]
		if !a.isOpen(m.phase) {
			continue
		}
		openCount++
		if bytes.Equal(a.pool[m.phase][m.member].encoded, m.encoded) {
			continue
		}
		bodySize := len(m.encoded) - signatureSize
		if !a.publicKeys[m.member].VerifySignature(m.encoded[:bodySize], m.encoded[bodySize:]) {
			return 0, fmt.Errorf("invalid signature: round %d, member %d", m.round, m.member)
		}
		a.pool.addMessage(m)
		select {
		case a.poolChanged <- struct{}{}:
		default:
		}
	}
	return openCount, nil
}

func (a *oracleApp) CheckTx(_ context.Context, request *abci.CheckTxRequest) (*abci.CheckTxResponse, error) {
	if openCount, err := a.admitMessages(request.Tx); err != nil || openCount != 1 {
		//nolint:nilerr // ABCI reports a rejection in the response.
		return &abci.CheckTxResponse{Code: 1}, nil
	}
	return &abci.CheckTxResponse{}, nil
}

func (a *oracleApp) enqueueExtension(m message) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outbox = append(a.outbox, m)
}

// ExtendVote repeats each message of this validator until a block fixes its phase.
func (a *oracleApp) ExtendVote(context.Context, *abci.ExtendVoteRequest) (*abci.ExtendVoteResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outbox = slices.DeleteFunc(a.outbox, func(m message) bool { return !a.isOpen(m.phase) })
	var extension []byte
	for _, m := range a.outbox {
		extension = append(extension, m.encoded...)
	}
	return &abci.ExtendVoteResponse{VoteExtension: extension}, nil
}

func (a *oracleApp) VerifyVoteExtension(_ context.Context,
	request *abci.VerifyVoteExtensionRequest) (*abci.VerifyVoteExtensionResponse, error) {
	if _, err := a.admitMessages(request.VoteExtension); err != nil {
		//nolint:nilerr // ABCI reports a rejection in the response.
		return &abci.VerifyVoteExtensionResponse{Status: abci.VERIFY_VOTE_EXTENSION_STATUS_REJECT}, nil
	}
	return &abci.VerifyVoteExtensionResponse{Status: abci.VERIFY_VOTE_EXTENSION_STATUS_ACCEPT}, nil
}

// selectTransactions returns the pooled messages of each phase that has a quorum.
// awaitsCommits is true if one of those phases is a commit phase with absent members.
func (a *oracleApp) selectTransactions() (transactions [][]byte, awaitsCommits bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, p := range a.pool.sortPhases() {
		if !a.hasQuorum(a.pool[p]) {
			continue
		}
		if set := a.filterValid(p, a.pool[p]); a.hasQuorum(set) {
			awaitsCommits = awaitsCommits || (p.kind == kindCommit && len(set) < len(a.stakes))
			for _, m := range set {
				transactions = append(transactions, m.encoded)
			}
		}
	}
	return transactions, awaitsCommits
}

// waitForQuorum blocks until a phase has a quorum, for at most timeout_propose. A commit
// phase then has commitGrace to collect more members. This avoids blocks that fix nothing.
func (a *oracleApp) waitForQuorum() {
	deadline, hadQuorum := time.After(a.settings.timeoutPropose), false
	for {
		if transactions, awaitsCommits := a.selectTransactions(); len(transactions) > 0 {
			if !awaitsCommits {
				return
			}
			if !hadQuorum {
				deadline, hadQuorum = time.After(a.settings.commitGrace), true
			}
		}
		select {
		case <-a.poolChanged:
		case <-deadline:
			return
		}
	}
}

func (a *oracleApp) PrepareProposal(_ context.Context, request *abci.PrepareProposalRequest) (*abci.PrepareProposalResponse, error) {
	for _, vote := range request.LocalLastCommit.Votes {
		// Late precommits bypass VerifyVoteExtension. An invalid extension is omitted.
		_, _ = a.admitMessages(vote.VoteExtension)
	}
	if len(request.Txs) > 0 {
		a.waitForQuorum()
	}
	transactions, _ := a.selectTransactions()
	return &abci.PrepareProposalResponse{Txs: transactions}, nil
}

func (a *oracleApp) ProcessProposal(_ context.Context, request *abci.ProcessProposalRequest) (*abci.ProcessProposalResponse, error) {
	for _, transaction := range request.Txs {
		if _, err := a.admitMessages(transaction); err != nil {
			//nolint:nilerr // ABCI reports a rejection in the response.
			return &abci.ProcessProposalResponse{Status: abci.PROCESS_PROPOSAL_STATUS_REJECT}, nil
		}
	}
	return &abci.ProcessProposalResponse{Status: abci.PROCESS_PROPOSAL_STATUS_ACCEPT}, nil
}

// FinalizeBlock leaves the app hash empty: a changed app hash makes CometBFT produce
// an additional block. A digest of the medians enters last_results_hash instead.
func (a *oracleApp) FinalizeBlock(_ context.Context, request *abci.FinalizeBlockRequest) (*abci.FinalizeBlockResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	results, included := make([]*abci.ExecTxResult, len(request.Txs)), messageSets{}
	for i, transaction := range request.Txs {
		results[i] = &abci.ExecTxResult{}
		if m, err := decodeMessage(transaction, len(a.stakes), a.settings.pairCount); err == nil {
			included.addMessage(m)
		}
	}
	// Filter before any state change, so that a reveal cannot match a commit of the same block.
	for p, set := range included {
		included[p] = a.filterValid(p, set)
	}
	for _, p := range included.sortPhases() {
		set := included[p]
		if !a.isOpen(p) || !a.hasQuorum(set) {
			continue
		}
		a.fixed[p] = set
		if p.kind == kindCommit {
			a.oldestRound = max(a.oldestRound, max(p.round, retainedRounds)-retainedRounds)
			a.onCommitSet(p.round, set)
			continue
		}
		medians := computeMedians(set, a.stakes, a.settings.pairCount)
		digest := sha256.Sum256(medians)
		results[0].Data = append(results[0].Data, digest[:]...)
		a.onMedians(p.round, request.Height, len(set), medians)
	}
	maps.DeleteFunc(a.pool, func(p phase, _ map[int]message) bool { return !a.isOpen(p) })
	maps.DeleteFunc(a.fixed, func(p phase, _ map[int]message) bool { return p.round < a.oldestRound })
	return &abci.FinalizeBlockResponse{TxResults: results}, nil
}
