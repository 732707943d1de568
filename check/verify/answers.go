package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// pairResult is a result as the API writes it.
type pairResult struct {
	Pair   string `json:"pair,omitzero"`
	Status string `json:"status,omitzero"`
	proof.Result
}

// roundBody is a whole round (Prices) or one pair of it (pairResult and MerklePath).
type roundBody struct {
	proof.Header
	Hash   proof.Hash   `json:"hash"`
	Prices []pairResult `json:"prices,omitzero"`
	pairResult
	MerklePath []proof.Hash `json:"merkle_path,omitzero"`
	Frontier   []proof.Hash `json:"history_frontier,omitzero"`
}

// isUncertified reports whether the body has the form of a restart's base without its own certificate: an empty list of prices.
func (b *roundBody) isUncertified() bool { return b.Prices != nil && len(b.Prices) == 0 }

// answer is an event whose body is certified. The body of a receipt has only the fields of a record.ReceiptBody.
type answer struct {
	*record.Event
	body *roundBody
	// recorderIndex identifies the clock of the event's times.
	recorderIndex int
}

func getInterval(event *record.Event) Interval {
	if event.Kind == record.Stream {
		return Interval{event.ReceivedMs, event.ReceivedMs}
	}
	return Interval{event.SentMs, event.ReceivedMs}
}

func (v *verifier) isFromByzantine(event *record.Event) bool {
	// The two times are rounded down.
	request := Interval{event.SentMs - v.timeline.ClockToleranceMs, event.ReceivedMs + 1 + v.timeline.ClockToleranceMs}
	return event.Node != "" && v.isAffected(event.Node, request, Byzantine)
}

func isSuccess(event *record.Event) bool {
	return event.StatusCode == http.StatusOK && event.Error == ""
}

// memoize returns the cached result for key, which compute produces once.
func memoize[T any](cache *sync.Map, key any, compute func() (T, error)) (T, error) {
	once, _ := cache.LoadOrStore(key, sync.OnceValues(compute))
	return once.(func() (T, error))()
}

// runParallel calls task for each index below count, on all cores.
func runParallel(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { task(index); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

// checkCertificates verifies every answer that carries a round, and keeps the certified ones in v.answers.
// A receipt has the verdict of its client instead of a certificate.
func (v *verifier) checkCertificates(promise *Promise) {
	var candidates []answer
	for recorderIndex, current := range v.records {
		for _, event := range current.Events {
			if event.Kind == record.Receipt || isSuccess(event) && slices.Contains(roundKinds, event.Kind) {
				candidates = append(candidates, answer{Event: event, recorderIndex: recorderIndex})
			}
		}
	}
	var bodies, receipts, certificates sync.Map
	errs := make([]error, len(candidates))
	runParallel(len(candidates), func(index int) {
		candidate := &candidates[index]
		if candidate.Kind == record.Receipt {
			candidate.body, errs[index] = decodeReceipt(&receipts, candidate.Event)
			return
		}
		body, err := memoize(&bodies, candidate.Body, func() (*roundBody, error) { return v.decodeRound(candidate.Body) })
		if candidate.body = body; err == nil {
			_, err = memoize(&certificates, fmt.Sprint(body.Hash, candidate.isBase(), candidate.Certificate), func() (any, error) {
				return nil, v.verifyCertificate(candidate)
			})
		}
		errs[index] = err
	})
	for index, candidate := range candidates {
		if errs[index] != nil && v.isFromByzantine(candidate.Event) {
			v.forgeries = append(v.forgeries, candidate.Event)
		} else if promise.expectInRound(candidate.Round, errs[index] == nil, "%s: %v", describe{candidate.Event}, errs[index]) {
			v.addAnswer(candidate)
		}
	}
	v.addFigure("forged answers from Byzantine nodes, all rejected", len(v.forgeries))
}

func decodeReceipt(cache *sync.Map, event *record.Event) (*roundBody, error) {
	if event.Error != "" {
		return nil, fmt.Errorf("the round does not verify: %s", event.Error)
	}
	return memoize(cache, event.Body, func() (*roundBody, error) {
		var receipt record.ReceiptBody
		err := json.Unmarshal([]byte(event.Body), &receipt)
		return &roundBody{Header: proof.Header{Round: receipt.Round, PreviousRound: receipt.PreviousRound}, Hash: receipt.Hash}, err
	})
}

// isBase reports whether the answer must have the certificate of a restart, instead of the round's own.
func (a *answer) isBase() bool { return a.Kind == record.Base || a.body.isUncertified() }

func (v *verifier) verifyCertificate(candidate *answer) error {
	body := candidate.body
	var certificate proof.Certificate
	if err := json.Unmarshal([]byte(candidate.Certificate), &certificate); err != nil {
		return fmt.Errorf("certificate: %w", err)
	}
	if candidate.isBase() {
		return certificate.VerifyRestart(v.genesisHeader.NetworkID, v.committees[body.CommitteeHash], &body.Header)
	}
	return certificate.VerifyFinal(v.genesisHeader.NetworkID, v.committees[body.CommitteeHash], &body.Header)
}

func (v *verifier) addAnswer(verified answer) {
	switch {
	case verified.Kind == record.Receipt:
		v.receipts = append(v.receipts, verified)
	case !verified.isBase():
		v.answers = append(v.answers, verified)
	case verified.Kind == record.Base || v.bases[verified.body.Hash] == nil:
		v.bases[verified.body.Hash] = verified.body
	}
}

var roundKinds = []record.Kind{record.Latest, record.Numbered, record.Stream, record.History, record.Base}

// decodeRound checks a body's hash, and its results against results_root.
func (v *verifier) decodeRound(text string) (*roundBody, error) {
	var body roundBody
	if err := json.Unmarshal([]byte(text), &body); err != nil {
		return nil, err
	}
	committee := v.committees[body.CommitteeHash]
	if committee == nil || body.Hash != body.ComputeHash() {
		return nil, errors.New("unknown committee_hash, or hash is not that of the header")
	}
	if body.Frontier != nil && proof.ComputeHistoryRoot(body.Frontier) != body.HistoryRoot {
		return nil, errors.New("history_frontier does not match history_root")
	}
	if body.isUncertified() {
		return &body, nil
	}
	entries := body.Prices
	if entries == nil {
		entries = []pairResult{body.pairResult}
	}
	var pairs []string
	var results []proof.Result
	for _, entry := range entries {
		if entry.Status != getStatus(entry.Result) {
			return nil, fmt.Errorf("%s has status %q and price %s", entry.Pair, entry.Status, entry.Price)
		}
		if err := entry.CheckForm(body.FormatVersion); err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Pair, err)
		}
		pairs = append(pairs, entry.Pair)
		results = append(results, entry.Result)
	}
	if body.Prices == nil {
		index := slices.Index(committee.Pairs, body.Pair)
		if index < 0 || !proof.VerifyPath(&body.Header, committee, index, body.Result, body.MerklePath) {
			return nil, fmt.Errorf("merkle_path does not prove the result of %q", body.Pair)
		}
	} else if !slices.Equal(pairs, committee.Pairs) || proof.ComputeRoot(body.FormatVersion, committee, results) != body.ResultsRoot {
		return nil, errors.New("prices do not match results_root")
	}
	return &body, nil
}

func getStatus(result proof.Result) string {
	if result.Price == 0 {
		return "no_price"
	}
	return "priced"
}

// describe formats an event only if a violation is reported.
type describe struct{ *record.Event }

func (d describe) String() string {
	if d.Client > 0 {
		return fmt.Sprintf("%s of client %d at %d", d.Kind, d.Client, d.ReceivedMs)
	}
	return fmt.Sprintf("%s %s%s at %d", d.Kind, d.Node, d.Path, d.ReceivedMs)
}
