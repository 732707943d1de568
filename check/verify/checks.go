package verify

// Invariant groups checks as the guarantees and the lab's report do.
type Invariant string

// The twelve invariants, the promise about evidence, and Availability.
const (
	Agreement   Invariant = "agreement"
	Validity    Invariant = "validity"
	Eligibility Invariant = "eligibility"
	Secrecy     Invariant = "secrecy"
	Inclusion   Invariant = "inclusion"
	Durability  Invariant = "durability"
	Order       Invariant = "order"
	Deadline    Invariant = "deadline"
	NoQuorum    Invariant = "partition"
	Freshness   Invariant = "freshness"
	Recovery    Invariant = "recovery"
	BoundedWork Invariant = "bounded_work"
	Evidence    Invariant = "evidence"
	// Availability requires that a request fails, or gets an unusable answer, only under a fault.
	Availability Invariant = "availability"
)

// check verifies one promise.
type check struct {
	// row is the line of the Report that counts the cases.
	row string
	// invariant is empty for a check that needs the market, the consumers or the probes of an oracle-check deployment.
	invariant Invariant
	run       func(*verifier, *Promise)
	// needsTraces marks a check of Timeline.Reports or Timeline.Steps.
	needsTraces bool
}

// checks run in this order. Those up to checkEligibility build the chain that the later ones read.
var checks = []check{
	{row: "certificate", invariant: Agreement, run: (*verifier).checkCertificates},
	{row: "agreement", invariant: Agreement, run: (*verifier).checkAgreement},
	{row: "order", invariant: Order, run: (*verifier).checkOrder},
	{row: "history", invariant: Order, run: (*verifier).checkHistoryRoots},
	{row: "history", invariant: Validity, run: (*verifier).checkLastPricedRounds},
	{row: "eligibility", invariant: Eligibility, run: (*verifier).checkEligibility},
	{row: "eligibility", invariant: Availability, run: (*verifier).checkTranscriptsServed},
	{row: "eligibility", invariant: Eligibility, run: (*verifier).checkOwnCommits, needsTraces: true},
	{row: "median", invariant: Validity, run: (*verifier).checkMedians},
	{row: "validity", invariant: Validity, run: (*verifier).checkHonestRange},
	{row: "no-guess", run: (*verifier).checkNoGuess},
	{row: "abstention", run: (*verifier).checkAbstention},
	{row: "durability", invariant: Durability, run: (*verifier).checkRoundsKept},
	{row: "durability", run: (*verifier).checkFinalHistories},
	{row: "recovery", invariant: Order, run: (*verifier).checkNoRegression},
	{row: "recovery", invariant: Durability, run: (*verifier).checkNoRegressionAfterRestart},
	{row: "recovery", invariant: Recovery, run: (*verifier).checkMembersCountAgain},
	{row: "deadline", invariant: Deadline, run: (*verifier).checkDeadlines},
	{row: "availability", invariant: Availability, run: (*verifier).checkAvailability},
	{row: "inclusion", invariant: Inclusion, run: (*verifier).checkPairsEstimated},
	{row: "inclusion", invariant: Inclusion, run: (*verifier).checkEntriesIncluded, needsTraces: true},
	{row: "counting", run: (*verifier).checkCounting},
	{row: "coverage", run: (*verifier).checkCoverage},
	{row: "warm-up", run: (*verifier).checkWarmUp},
	{row: "cold-start", run: (*verifier).checkColdStart},
	{row: "halt", invariant: NoQuorum, run: (*verifier).checkHalt},
	{row: "last-value", invariant: NoQuorum, run: (*verifier).checkLastValue},
	{row: "staleness", run: (*verifier).checkStaleness},
	{row: "freshness", run: (*verifier).checkFreshness},
	{row: "timestamp", invariant: Freshness, run: (*verifier).checkTimestamps},
	{row: "timestamp", invariant: Freshness, run: (*verifier).checkTracedTimestamps, needsTraces: true},
	{row: "accuracy", run: (*verifier).checkAccuracy},
	{row: "bounds", run: (*verifier).checkBounds},
	{row: "rotation", run: (*verifier).checkRotation},
	{row: "rotation", invariant: Eligibility, run: (*verifier).checkHandovers},
	{row: "evidence", invariant: Availability, run: (*verifier).checkEvidenceLists},
	{row: "evidence", invariant: Evidence, run: (*verifier).checkEvidence},
	{row: "consumers", run: (*verifier).checkConsumers},
	{row: "sdk", invariant: Agreement, run: (*verifier).checkSDKPrices},
	{row: "sdk", invariant: Order, run: (*verifier).checkSDKOrder},
	{row: "sdk", invariant: Availability, run: (*verifier).checkSDKErrors},
	{row: "isolation", run: (*verifier).checkIsolation},
	{row: "sampling", run: (*verifier).checkSampling},
	{row: "clock-step", run: (*verifier).checkClockStep},
	{row: "secrecy", run: (*verifier).checkOutputs},
	{row: "secrecy", invariant: Secrecy, run: (*verifier).checkReleases, needsTraces: true},
	{row: "memory", invariant: BoundedWork, run: (*verifier).checkMemory},
	{row: ExitProbe, run: (*verifier).checkProbes},
	{row: LockProbe, run: (*verifier).checkProbes},
	{row: BundleProbe, run: (*verifier).checkProbes},
	{row: LimitsProbe, run: (*verifier).checkProbes},
	{row: ConnectionLimitProbe, run: (*verifier).checkProbes},
	{row: RateLimitProbe, run: (*verifier).checkProbes},
	{row: SlowSubscriberProbe, run: (*verifier).checkProbes},
	{row: ForeignNetworkProbe, run: (*verifier).checkProbes},
	{row: RetiredKeysProbe, run: (*verifier).checkProbes},
	{row: InjectionProbe, run: (*verifier).checkInjection},
}
