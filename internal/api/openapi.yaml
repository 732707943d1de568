openapi: 3.0.3
info:
  title: Pico oracle
  version: "1"
  description: >-
    Certified prices from a validator or gateway. Nodes are untrusted, so verify each answer as docs/reference/api.md describes.
    Prices are decimal strings, hashes and signatures lower-case hex, and times Unix milliseconds.
paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: The uncertified state of this node
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/rounds/latest:
    get:
      operationId: getLatestRound
      summary: The newest round
      parameters:
        - &minRound {$ref: "#/components/parameters/MinRound"}
        - &pairs {$ref: "#/components/parameters/Pairs"}
        - &format {$ref: "#/components/parameters/Format"}
        - &proof {$ref: "#/components/parameters/Proof"}
      responses:
        "200": &round
          description: The round
          content:
            application/json: {schema: {$ref: "#/components/schemas/Round"}}
            application/vnd.pico-oracle.frames.v1: &frames {schema: {type: string, format: binary}}
        "304": &notModified {description: If-None-Match names the current value}
        default: *error
  /v1/rounds/{round}:
    get:
      operationId: getRound
      summary: One round; 404 not_published for a future one, 410 skipped or unknown for a gap
      parameters: [&pathRound {$ref: "#/components/parameters/Round"}, *pairs, *format, *proof, &treeSize {$ref: "#/components/parameters/TreeSize"}]
      responses: {"200": *round, default: *error}
  /v1/rounds:
    get:
      operationId: listRounds
      summary: Consecutive published rounds
      parameters:
        - {name: from, in: query, description: The lowest round, schema: {type: integer, minimum: 0, default: 1}}
        - {name: from_ms, in: query, description: "Start with the newest round whose timestamp is at most this, or else with the first round. Excludes from", schema: &time {type: integer, format: int64, minimum: 0}}
        - {name: to_ms, in: query, description: End with the first round whose timestamp is above this, schema: *time}
        - {name: limit, in: query, description: "By default 100, or 1000 with to_ms", schema: {type: integer, minimum: 1, maximum: 1000}}
        - *pairs
        - *format
        - &transcripts {$ref: "#/components/parameters/Transcripts"}
        - *proof
        - *treeSize
      responses:
        "200":
          description: The rounds in order; none if from is in the future
          content:
            application/json:
              schema:
                type: object
                required: [rounds]
                properties: {rounds: {type: array, items: {$ref: "#/components/schemas/Round"}}}
            application/vnd.pico-oracle.frames.v1: *frames
        default: *error
  /v1/rounds/{round}/reveals:
    get:
      operationId: getReveals
      summary: The seal and the counted reveals of a round; 410 pruned after retention
      parameters: [*pathRound]
      responses:
        "200": {description: The transcript, content: {application/json: {schema: {$ref: "#/components/schemas/Transcript"}}}}
        default: *error
  /v1/rounds/{round}/certificate:
    get:
      operationId: getCertificate
      summary: A round's certificate, which for the newest 128 rounds includes the late votes
      parameters: [*pathRound]
      responses:
        "200": {description: The certificate, content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}}}
        default: *error
  /v1/prices/{pair}:
    get:
      operationId: getPrice
      summary: One pair's result with its proof; 410 delisted for a removed pair
      parameters:
        - &pair {name: pair, in: path, required: true, description: "BTC-USD, btc-usd or BTC/USD", schema: {type: string}}
        - &queryRound {name: round, in: query, description: A past round instead of the latest, schema: {type: integer, minimum: 1}}
        - &timeMs {name: time_ms, in: query, description: "The newest round whose timestamp is at most this, with its successor as proof", schema: *time}
        - *minRound
        - {name: last_priced, in: query, description: "Return the newest priced result up to that round, also of a delisted pair", schema: {type: boolean, default: false}}
        - *proof
        - *treeSize
      responses:
        "200": {description: The result, content: {application/json: {schema: {$ref: "#/components/schemas/Price"}}}}
        "304": *notModified
        default: *error
  /v1/rates/{pair}:
    get:
      operationId: getRate
      summary: A cross rate from one or two pairs of one round, with their proofs
      parameters: [*pair, *queryRound, *timeMs, *minRound, *proof, *treeSize]
      responses:
        "200": {description: The rate, content: {application/json: {schema: {$ref: "#/components/schemas/CrossRate"}}}}
        "304": *notModified
        default: *error
  /v1/averages/{pair}:
    get:
      operationId: getAverage
      summary: The time-weighted average over a window; /v1/rounds with the same times and pair is its proof
      parameters:
        - *pair
        - {name: from_ms, in: query, required: true, schema: *time}
        - {name: to_ms, in: query, required: true, description: Exclusive; 404 not_published until a round has reached it, schema: *time}
      responses:
        "200": {description: The average, content: {application/json: {schema: {$ref: "#/components/schemas/Average"}}}}
        default: *error
  /v1/calldata:
    get:
      operationId: getCalldata
      summary: The proof of some pairs in one round, for a PriceVerifier on an EVM chain
      parameters:
        - {name: pairs, in: query, required: true, explode: false, description: Listed or former pairs, schema: {type: array, maxItems: 512, items: {type: string}}}
        - *queryRound
        - {name: after_ms, in: query, description: "The first round whose timestamp is at least this, as provePriceAfter requires", schema: *time}
        - *minRound
        - {name: include_keys, in: query, description: "Add the keys of the non-signers, for a verifier that has not stored them", schema: {type: boolean, default: false}}
      responses:
        "200": {description: The calldata, content: {application/json: {schema: {$ref: "#/components/schemas/Calldata"}}}}
        "304": *notModified
        default: *error
  /v1/candles/{pair}:
    get:
      operationId: listCandles
      summary: The uncertified open, high, low and close of each interval; /v1/prices/{pair}?round=N proves each price
      parameters:
        - *pair
        - &scanFrom {name: from_ms, in: query, required: true, schema: *time}
        - &scanTo {name: to_ms, in: query, description: Exclusive; by default the list ends with the newest round, schema: *time}
        - {name: interval_ms, in: query, required: true, schema: {type: integer, format: int64, minimum: 1, maximum: 2678400000}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
      responses:
        "200":
          description: Consecutive candles
          content:
            application/json:
              schema:
                type: object
                required: [candles]
                properties:
                  candles: {type: array, items: {$ref: "#/components/schemas/Candle"}}
                  next_from_ms: &nextFrom {type: integer, format: int64, description: The from_ms of the next page; absent after the last one}
                  reaches_end: &reachesEnd {type: boolean, description: True in the last page if no later round can precede to_ms}
        default: *error
  /v1/series/{pair}:
    get:
      operationId: listResults
      summary: One pair's results over a time range, without proofs
      parameters: [*pair, *scanFrom, *scanTo, {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 100000}}]
      responses:
        "200":
          description: The results of the rounds that list the pair, in order
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/PairResult"
                        - type: object
                          required: [round, timestamp_ms]
                          properties: {round: {type: integer}, timestamp_ms: *time, incarnation: {type: integer}}
                  next_from_ms: *nextFrom
                  reaches_end: *reachesEnd
        default: *error
  /v1/pairs:
    get:
      operationId: listPairs
      summary: The listed pairs, pending listings and delistings, and the delisted pairs
      parameters: [*minRound, *proof]
      responses:
        "200": {description: The pairs as of the latest round, content: {application/json: {schema: {$ref: "#/components/schemas/PairList"}}}}
        default: *error
  /v1/committees/{hash}:
    get:
      operationId: getCommittee
      summary: A committee document
      parameters:
        - {name: hash, in: path, required: true, schema: &hash {$ref: "#/components/schemas/Hash"}}
      responses:
        "200": {description: The document, content: {application/json: {schema: {$ref: "#/components/schemas/Committee"}}}}
        default: *error
  /v1/handovers:
    get:
      operationId: listHandovers
      summary: Up to 256 consecutive handovers
      parameters:
        - {name: committee, in: query, description: The committee that signs the first handover; by default that of genesis, schema: *hash}
      responses:
        "200":
          description: The handovers in order; none if the committee is active
          content:
            application/json:
              schema:
                type: object
                required: [handovers]
                properties: {handovers: {type: array, items: &header {$ref: "#/components/schemas/CertifiedHeader"}}}
        default: *error
  /v1/stream:
    get:
      operationId: streamRounds
      summary: One server-sent event per round, in order; its id is the round and its data a Round
      parameters:
        - {name: from, in: query, description: The lowest round; by default the latest, schema: &count {type: integer, minimum: 0}}
        - {name: min_round, in: query, description: Wait instead of starting below this round, schema: *count}
        - *pairs
        - *format
        - *transcripts
        - *proof
        - {name: Accept, in: header, description: "application/vnd.pico-oracle.compact.v1 asks for compact results or a multiproof, as docs/reference/api.md describes", schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: Resume after this round; overrides from, schema: *count}
      responses:
        "200":
          description: An endless stream
          content:
            text/event-stream: {schema: {type: string}}
            application/vnd.pico-oracle.frames.v1: *frames
        default: *error
  /v1/members/stats:
    get:
      operationId: getMemberStats
      summary: Uncertified participation and accuracy of each member
      parameters:
        - {name: from, in: query, description: By default 99 rounds before to, schema: *count}
        - {name: to, in: query, description: Inclusive; by default the latest round, schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: The statistics, content: {application/json: {schema: {$ref: "#/components/schemas/StatsReport"}}}}
        default: *error
  /v1/history/{tree_size}/{index}:
    get:
      operationId: getHistoryProof
      summary: The inclusion proof of one header in the history tree of a later one
      parameters:
        - {name: tree_size, in: path, required: true, description: "The later header's height / 2 - 1", schema: {type: integer, minimum: 1}}
        - {name: index, in: path, required: true, description: "The earlier header's height / 2 - 1", schema: *count}
      responses:
        "200": {description: The proof, content: {application/json: {schema: &historyProof {$ref: "#/components/schemas/HistoryProof"}}}}
        default: *error
  /v1/history/leaves:
    get:
      operationId: getHistoryLeaves
      summary: The last leaves of a history tree, and the frontier before them
      parameters:
        - {name: to, in: query, required: true, description: The size of the tree, schema: {type: integer, minimum: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 4096, default: 4096}}
      responses:
        "200": {description: The window, content: {application/json: {schema: &historyWindow {$ref: "#/components/schemas/HistoryWindow"}}}}
        default: *error
  /v1/proposals:
    get:
      operationId: listProposals
      summary: The 100 proposed committee changes with the most approving weight, as announced to this validator; not certified
      responses:
        "200":
          description: The proposals by decreasing approving weight
          content:
            application/json:
              schema:
                type: object
                required: [round, total_weight, quorum_weight, proposals, proposal_count]
                properties:
                  round: *count
                  total_weight: *count
                  quorum_weight: *count
                  proposal_count: *count
                  proposals:
                    type: array
                    items:
                      type: object
                      required: [id, state, expiry_round, edits, edit_count, proposers, approvers, approving_weight]
                      properties:
                        id: {type: string}
                        state: {type: string, enum: [open, pending, applied, stale, expired, unverified]}
                        expiry_round: *count
                        edits: {type: array, items: {type: string}}
                        edit_count: *count
                        proposers: {type: array, items: {type: string}}
                        approvers: {type: array, items: {type: string}}
                        approving_weight: *count
                        note: {type: string}
        default: *error
  /v1/restarts:
    get:
      operationId: listRestarts
      summary: The first header of each incarnation, up to 256
      parameters: [{name: after, in: query, description: Only incarnations above this round, schema: *count}]
      responses:
        "200":
          description: The headers in order
          content:
            application/json: {schema: {type: object, required: [restarts], properties: {restarts: {type: array, items: *header}}}}
        default: *error
  /v1/orphans:
    get:
      operationId: listOrphans
      summary: Up to 256 certified rounds that this node holds and a restart has dropped from the chain
      parameters: [{name: after, in: query, description: Only rounds above this one, schema: *count}]
      responses:
        "200":
          description: The headers by increasing round
          content:
            application/json: {schema: {type: object, required: [orphans], properties: {orphans: {type: array, items: *header}}}}
        default: *error
  /v1/orphans/{hash}:
    get:
      operationId: getOrphan
      summary: One such round and its transcript
      parameters: [{name: hash, in: path, required: true, schema: *hash}]
      responses:
        "200": {description: Two frames, content: {application/vnd.pico-oracle.frames.v1: *frames}}
        default: *error
  /v1/evidence:
    get:
      operationId: listEvidence
      summary: This node's proofs of equivocation
      responses:
        "200":
          description: The proofs by increasing height
          content:
            application/json:
              schema:
                type: object
                required: [evidence]
                properties: {evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}}
        default: *error
  /v1/forks:
    get:
      operationId: listForks
      summary: Contradicting certificates that this node has seen and no operator has resolved
      responses:
        "200":
          description: The forks by increasing round
          content:
            application/json:
              schema:
                type: object
                required: [forks]
                properties:
                  forks: {type: array, items: {type: object, required: [stored, conflicting], properties: {stored: *header, conflicting: *header}}}
        default: *error
  /v1/openapi.json:
    get:
      operationId: getOpenAPI
      summary: This document
      responses:
        "200": {description: The document, content: {application/json: {schema: {type: object}}}}
        default: *error
  /healthz:
    get:
      operationId: checkHealth
      summary: 200 while the process serves
      responses: &probe
        "200":
          description: The check passed
          content:
            application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}
        default: *error
  /readyz:
    get:
      operationId: checkReadiness
      summary: 200 while the latest round is not stale, and else 503
      responses: *probe
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200": {description: The text format, content: {text/plain: {schema: {type: string}}}}
        default: *error
components:
  parameters:
    Round: {name: round, in: path, required: true, schema: {type: integer, minimum: 1}}
    MinRound: {name: min_round, in: query, description: Answer 503 behind instead of an older round, schema: *count}
    Proof: {name: proof, in: query, description: "Add history to a latest value or stream event, and uncertified bases to a range or stream", schema: {type: boolean, default: false}}
    TreeSize: {name: tree_size, in: query, description: Add history_proof for the answer's last header in the tree of this size. JSON only., schema: *count}
    Pairs:
      name: pairs
      in: query
      description: Return only these pairs, each with its Merkle path. JSON only.
      explode: false
      schema: {type: array, minItems: 1, maxItems: 512, items: {type: string}}
    Format: {name: format, in: query, schema: {type: string, enum: [json, binary], default: json}}
    Transcripts: {name: transcripts, in: query, description: Follow each round with its transcript. Binary only., schema: {type: boolean, default: false}}
  responses:
    Error:
      description: A refusal, which is unsigned
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    type: string
                    enum: [bad_request, not_found, method_not_allowed, not_published, unknown_pair, never_priced, skipped, pruned,
                      delisted, no_round, syncing, behind, stale, overloaded, unavailable, before_first_round, fork, unknown]
                  message: {type: string}
                  next_round: {type: integer, description: "With the code skipped or unknown, the first round of the chain after the gap. With pruned, the first round that this node holds"}
  schemas:
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Bitmap: {type: string, pattern: "^([0-9a-f]{2})+$", description: Member i is bit i%8 of byte i/8}
    BLSSignature: {type: string, pattern: "^[0-9a-f]{96}$"}
    Decimal: {type: string, pattern: &decimalPattern "^[0-9]+(\\.[0-9]+)?$"}
    HistoryProof:
      type: object
      required: [leaf, path]
      properties: {leaf: *hash, path: &hashes {type: array, items: *hash}}
    HistoryWindow:
      type: object
      required: [frontier, leaves]
      properties: {frontier: *hashes, leaves: *hashes}
    CertifiedHeader:
      type: object
      required: [format_version, network_id, height, round, previous_round, previous_hash, timestamp_ms, committee_hash, next_committee_hash,
        pending_committee_hash, activation_round, seal_hash, sealed, counted, suspected, results_root, hash, certificate]
      properties:
        format_version: *count
        network_id: *hash
        height: *count
        round: *count
        previous_round: *count
        previous_hash: *hash
        timestamp_ms: &integer {type: integer, format: int64}
        committee_hash: *hash
        next_committee_hash: *hash
        pending_committee_hash: *hash
        activation_round: *count
        seal_hash: *hash
        sealed: &bitmap {$ref: "#/components/schemas/Bitmap"}
        counted: *bitmap
        suspected: *bitmap
        results_root: *hash
        incarnation: {type: integer, description: The round of the chain's newest restart; absent if there is none}
        previous_timestamp_ms: *integer
        history_root: *hash
        hash: *hash
        certificate: {$ref: "#/components/schemas/Certificate"}
    Certificate:
      type: object
      required: [kind, view, signature, signers]
      properties:
        kind: {type: string, enum: [notarize, finalize, restart], description: The kind restart proves no result}
        incarnation: *count
        view: *count
        signature: &blsSignature {$ref: "#/components/schemas/BLSSignature"}
        signers: *bitmap
    PairResult:
      type: object
      description: Only a priced result has price, low, high and counted_weight. Only a result of format 2 has an estimate, bounds or a reason.
      required: [pair, status]
      properties:
        pair: {type: string}
        status: {type: string, enum: [priced, no_price, delisted, unknown_pair, unknown], description: Only a series has unknown}
        price: &decimal {$ref: "#/components/schemas/Decimal"}
        low: *decimal
        high: *decimal
        counted_weight: *count
        estimate: *decimal
        lower_bound: *decimal
        upper_bound: *decimal
        evidence_age_ms: *integer
        reason: {type: string, enum: [market_closed, no_sources, too_uncertain, too_few_reveals]}
        last_priced_round: {type: integer, description: "With no_price, the newest round of this listing that has a price"}
        merkle_path: {type: array, items: *hash, description: The proof against results_root; absent in a whole round}
        pair_index: {type: integer, default: 0, description: The leaf of a merkle_path of format 1}
        pair_count: {type: integer, description: The number of leaves for a merkle_path of format 1}
    Round:
      allOf:
        - *header
        - type: object
          required: [prices]
          properties:
            prices: {type: array, items: &result {$ref: "#/components/schemas/PairResult"}}
            history_frontier: *hashes
            history: *historyWindow
            history_proof: *historyProof
            stale: &stale {type: boolean, description: "Present for the latest value, in stream events, and with time_ms, where it applies to that time"}
    Price:
      allOf:
        - *header
        - *result
        - type: object
          required: [merkle_path]
          properties:
            next: *header
            history: *historyWindow
            history_proof: *historyProof
            last_listed_round: {type: integer, description: Present if the pair is delisted}
            stale: *stale
    Calldata:
      type: object
      required: [round, timestamp_ms, previous_timestamp_ms, pair_ids, update, calldata]
      properties:
        round: {type: integer}
        timestamp_ms: {type: integer, format: int64}
        previous_timestamp_ms: {type: integer, format: int64}
        pair_ids: {type: array, description: "The permanent ID of each requested pair, in the same order", items: {type: integer}}
        update: {type: string, pattern: "^0x[0-9a-f]*$", description: "The argument of updatePrices, provePrice and provePriceAfter"}
        calldata: {type: string, pattern: "^0x[0-9a-f]*$", description: The input of a transaction that calls updatePrices}
        stale: {type: boolean, description: Present for the latest round}
    CrossRate:
      allOf:
        - *header
        - type: object
          required: [prices]
          properties:
            prices: {type: array, items: *result}
            next: *header
            stale: *stale
            history: *historyWindow
            history_proof: *historyProof
            rate:
              type: object
              description: Absent if a leg is no_price
              required: [pair, rate, low, high, legs]
              properties:
                pair: {type: string}
                rate: *decimal
                low: *decimal
                high: *decimal
                legs:
                  type: array
                  items: {type: object, required: [pair, inverse, price], properties: {pair: {type: string}, inverse: {type: boolean}, price: *decimal}}
    Average:
      type: object
      required: [pair, from_ms, to_ms, covered_ms, gaps, round_count]
      properties:
        pair: {type: string}
        from_ms: *integer
        to_ms: *integer
        average: *decimal
        covered_ms: *integer
        provisional: {type: boolean, description: "A round of the window lacks its certificate, whose arrival changes the average."}
        round_count: *count
        first_round: *count
        last_round: *count
        gaps:
          type: array
          items:
            type: object
            required: [from_ms, to_ms, reason]
            properties: {from_ms: *integer, to_ms: *integer, reason: {type: string, enum: [before_first_round, not_listed, no_price, skipped, stale, unknown]}}
    Candle:
      type: object
      description: The four prices are absent if priced_count is 0.
      required: [start_ms, priced_count, complete]
      properties:
        start_ms: *integer
        open: &candlePrice {type: object, required: [price, round], properties: {price: *decimal, round: *count}}
        high: *candlePrice
        low: *candlePrice
        close: *candlePrice
        priced_count: *count
        gaps: {type: object, properties: {no_price: *count, not_listed: *count, skipped: *count, unknown: {type: boolean}}}
        complete: {type: boolean, description: "False while the interval is open, or if the node lacks some of its rounds"}
    PairList:
      allOf:
        - *header
        - type: object
          required: [pairs, stale]
          properties:
            stale: *stale
            history: *historyWindow
            pairs:
              type: array
              items:
                type: object
                required: [pair, status]
                properties:
                  pair: {type: string}
                  status: {type: string, enum: [listed, pending_listing, pending_delisting, delisted]}
                  effective_round: {type: integer, description: The earliest round in which a pending change applies}
                  last_listed_round: {type: integer, description: The last round with a result for a delisted pair}
    Commit:
      type: object
      required: [member_index, round, commit, signature]
      properties: {member_index: *count, round: *count, commit: *hash, signature: {type: string, pattern: "^[0-9a-f]{128}$"}}
    Transcript:
      type: object
      required: [seal, reveals]
      properties:
        seal:
          type: object
          required: [height, parent_hash, round, commits]
          properties: {height: *count, incarnation: *count, parent_hash: *hash, round: *count, commits: &commits {type: array, items: {$ref: "#/components/schemas/Commit"}}}
        reveals:
          type: array
          items:
            type: object
            required: [member_index, commit, salt, sampled_at_ms, approvals, prices]
            properties:
              member_index: *count
              commit: *hash
              salt: *hash
              sampled_at_ms: *integer
              approvals: {type: array, items: *hash}
              prices: {type: array, description: In pair order; null is an abstention, items: {type: string, nullable: true, pattern: *decimalPattern}}
              bounds: {type: array, description: "The codes of the lower distance, the upper distance and the age", items: {type: string, pattern: "^[0-9a-f]{6}$"}}
              closed: *bitmap
    Committee:
      type: object
      required: [protocol_version, previous_hash, expiry_round, members, pairs]
      properties:
        protocol_version: *count
        previous_hash: *hash
        expiry_round: *count
        pairs: {type: array, items: {type: string}}
        pair_ids: {type: array, items: *count}
        tolerances_bps: {type: array, items: *count}
        former_pairs:
          type: array
          items: {type: object, required: [pair, pair_id, committee_hash], properties: {pair: {type: string}, pair_id: *count, committee_hash: *hash}}
        bls_key_sum: &blsPublicKey {type: string, pattern: "^[0-9a-f]{192}$"}
        members:
          type: array
          items:
            type: object
            required: [name, weight, public_key, bls_public_key, proof_of_possession]
            properties:
              name: {type: string}
              weight: *count
              public_key: *hash
              bls_public_key: *blsPublicKey
              proof_of_possession: *blsSignature
    Evidence:
      type: object
      description: Two conflicting commits, or two conflicting votes, of one member
      required: [committee_hash, height, member_index]
      properties:
        format_version: *count
        incarnation: *count
        committee_hash: *hash
        height: *count
        member_index: *count
        commits: *commits
        votes:
          type: array
          items:
            type: object
            required: [kind, view, block_hash, signature]
            properties: {kind: {type: string, enum: [notarize, nullify, finalize]}, view: *count, block_hash: *hash, signature: *blsSignature}
    Status:
      type: object
      required: [state, latest_round, latest_timestamp_ms, stale, connected_weight, total_weight, clock_offset_ms, time_ms, committee_hash,
        network_id, network_name, genesis_time_ms, period_ms, max_clock_skew_ms, role, release, quorum_weight, needed_weight, missing_members, members]
      properties:
        state: {type: string, enum: [syncing, active, observer, retired]}
        latest_round: *count
        latest_timestamp_ms: *integer
        stale: {type: boolean}
        connected_weight: *count
        total_weight: *count
        clock_offset_ms: *integer
        time_ms: *integer
        committee_hash: *hash
        network_id: *hash
        network_name: {type: string}
        genesis_time_ms: *integer
        period_ms: *integer
        max_clock_skew_ms: *integer
        role: {type: string, enum: [validator, gateway]}
        release: {type: string}
        protocol_version: {type: integer, description: The version of a validator's peer protocol}
        public_key: {type: string, description: "A validator's key, as in the committees"}
        member_name: {type: string, description: Present if this node is in the committee of the next round}
        counted: {type: boolean, description: "Whether this node's reveal counted in the latest round, if it was a member"}
        wait_reason: {type: string, description: "Why this node does not vote, or why a gateway gets no rounds"}
        quorum_weight: *count
        needed_weight: {type: integer, description: The weight that must still connect for a quorum}
        missing_members: {type: array, items: {type: string}}
        connections_age_ms: {type: integer, description: The time since a validator reported the connections that a gateway relays}
        unwritten_round: {type: integer, description: A certified round after latest_round that the node is still writing}
        is_writing_committee: {type: boolean, description: The write of a committee has not returned. Absent only from a release that reports no unfinished write}
        has_damaged_rounds: {type: boolean, description: The node has found damaged stored rounds that it has not replaced yet}
        has_unreadable_rounds: {type: boolean, description: A read error at the node's start hid stored rounds after latest_round}
        fork_round: {type: integer, description: The lowest round of an unresolved fork}
        proposal_count: {type: integer, description: The proposals that this validator lists}
        last_orphan_round: {type: integer, description: The highest certified round that this node holds and a restart has dropped from the chain}
        incarnation: {type: integer, description: The round of the newest restart}
        restart_round: {type: integer, description: The round of the restart in progress}
        fence_round: {type: integer, description: The last round that an earlier process of this key may have signed}
        is_fenced: {type: boolean, description: The fence keeps this member from voting in the round in progress}
        lost_through_round: {type: integer, description: The last round in which a lost log may have held votes}
        needs_data_loss_acceptance: {type: boolean, description: This member takes no part in a restart without oracle accept-data-loss}
        signer:
          type: object
          description: Present only at a validator with a separate signer
          required: [role, is_reachable, is_active_healthy, has_standby]
          properties:
            role: {type: string, enum: [active, standby]}
            is_reachable: {type: boolean, description: The signer has answered the last heartbeat}
            is_active_healthy: {type: boolean, description: This or another node holds the signer's session and can take part in rounds}
            has_standby: {type: boolean, description: This or another node is ready to take over}
        members:
          type: array
          items:
            type: object
            required: [name, weight, connection, counted]
            properties:
              name: {type: string}
              weight: *count
              connection: {type: string, enum: [self, connected, disconnected, unknown]}
              last_answer_ms: *integer
              release: {type: string}
              refused_version: {type: integer, description: The peer protocol of a member that is refused for it}
              counted: {type: boolean}
    StatsReport:
      type: object
      required: [from, to, round_count, transcript_count, members]
      properties:
        from: *count
        to: *count
        round_count: *count
        transcript_count: *count
        members:
          type: array
          items:
            type: object
            required: [name, public_key, weight, rounds, missed_commits, withheld_reveals, reported_prices, abstentions, repeats,
              unchanged_prices, mean_deviation_bps, max_deviation_bps]
            properties:
              name: {type: string}
              public_key: *hash
              weight: *count
              rounds: *count
              missed_commits: *count
              withheld_reveals: *count
              reported_prices: *count
              abstentions: *count
              repeats: *count
              unchanged_prices: *count
              mean_deviation_bps: {type: number}
              max_deviation_bps: {type: number}
