package relayer

import (
	"math/big"

	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	// These are absent until they are known.
	balance, verifierStatus, verifierTime, priceTime       *prometheus.GaugeVec
	minBalance, lastSuccess, overdue, diverged, uncompared prometheus.Gauge
	errors, transactions, gasUsed                          *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("oracle_relay_", registry))
	newGauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	newGauge := func(name, help string) prometheus.Gauge { return newGauges(name, help).WithLabelValues() }
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	return &metrics{
		balance:        newGauges("balance_ether", "Balance of the relayer's account."),
		minBalance:     newGauge("min_balance_ether", "Balance below which the account needs funds."),
		verifierStatus: newGauges("verifier_status", "1 for the verifier's status: active, forked, truncated or expired.", "status"),
		verifierTime:   newGauges("verifier_timestamp_seconds", "Time of the newest round that the verifier has accepted."),
		priceTime:      newGauges("price_timestamp_seconds", "Time of the stored result, or 0.", "pair"),
		lastSuccess:    newGauge("last_success_timestamp_seconds", "Time of the last step without an error."),
		overdue:        newGauge("overdue_seconds", "How long a transaction has been due, beyond the standby delay."),
		diverged:       newGauge("diverged", "1 while the verifier is active on another branch than the oracle's nodes."),
		uncompared:     newGauge("uncompared_seconds", "How long a header of the verifier has awaited its comparison with the oracle."),
		errors:         newCounters("errors_total", "Failed steps, by their source: oracle or evm.", "source"),
		transactions: newCounters("transactions_total",
			"Transactions by action and result: sent, and then succeeded, reverted or displaced by one of another process.", "action",
			"result"),
		gasUsed: newCounters("gas_used_total", "Gas of the transactions that have succeeded or reverted.", "action"),
	}
}

func convertToEther(wei *big.Int) float64 {
	value, _ := wei.Float64()
	return value / params.Ether
}
