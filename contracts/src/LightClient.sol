// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Header, Headers} from "./Headers.sol";
import {Merkle} from "./Merkle.sol";

/// @notice The parameters of a network's genesis file.
struct Network {
    bytes32 networkId;
    uint64 genesisTimeMs;
    uint64 periodMs;
    uint64 maxClockSkewMs;
}

/// @notice Fields of a recent header of format 2, which the deployer trusts.
struct Checkpoint {
    bytes32 hash;
    uint64 round;
    uint64 incarnation;
    uint64 timestampMs;
    bytes32 nextCommitteeHash;
}

/// @notice Every status but Active is permanent. Only a verifier of version 1 stops as Truncated.
enum Status {
    Active,
    Forked,
    Truncated,
    Expired
}

/// @notice What the light client knows about the newest header that it has accepted. It fits one storage slot.
struct Tip {
    uint40 round;
    uint40 incarnation;
    uint40 time;
    Status status;
    bool isHandover;
    // The prefix only detects conflicts. No header is accepted because of it.
    bytes15 hashPrefix;
}

/// @notice Follows the committees and restarts of an oracle network. It has no owner, and anybody may call every function.
abstract contract LightClient {
    using Committees for address;
    using Headers for Header;

    struct RetiredTerm {
        address table;
        // No header of the committee but the handover has this round or a later one.
        uint40 endRound;
        uint40 evidenceDeadline;
        // A restart has chosen the handover as its base, and may have dropped other headers before endRound.
        bool isRestartBase;
        bytes32 handoverHash;
    }

    /// @dev The keys of a retired committee are assumed to stay secret for this long.
    uint256 private constant TRUST_PERIOD = 14 days;
    /// @dev Retired keys can also sign false evidence, so they count only for as long as a forged handover needs to be noticed.
    uint256 private constant EVIDENCE_PERIOD = 1 days;
    /// @dev A block's timestamp is that of the start of its slot, and so precedes the rounds of its last transactions.
    uint256 private constant MAX_BLOCK_LAG_MS = 15_000;

    /// @notice Version 1 lacks this constant.
    uint256 public constant VERSION = 2;
    bytes32 public immutable NETWORK_ID;
    /// @notice The round of the header that the deployer has trusted. Only later rounds count, as prices or as evidence.
    uint256 public immutable CHECKPOINT_ROUND;
    /// @notice The greatest age of a header that becomes the tip, except for a handover, or whose prices are stored. In seconds.
    /// @dev It bounds the caller's choice among rounds, and keeps the old rounds that a restart has dropped from becoming the tip.
    uint256 public immutable MAX_UPDATE_AGE;
    uint256 private immutable GENESIS_TIME_MS;
    uint256 private immutable PERIOD_MS;
    uint256 private immutable MAX_CLOCK_SKEW_MS;

    Tip internal tip;
    address private table;
    /// @dev The time of the newest tip that a restart may have dropped.
    uint40 private droppedTime;
    /// @dev The round of the newest restart whose certificate has proven a handover. It may have dropped any earlier header.
    uint40 private baseRestart;
    /// @dev The number of calls of dropRounds, modulo 2^16.
    uint16 private dropCount;
    /// @dev The hash of the certified header that names the active committee, or 0. That committee cannot verify it.
    bytes32 private termParentHash;
    /// @dev The complement of the droppedTime that this transaction has replaced, or 0.
    uint256 private transient replacedDroppedTime;
    mapping(bytes32 committeeHash => RetiredTerm term) public retiredTerms;
    /// @notice The tip at each caller's last call of pinTip.
    mapping(address caller => Tip pinnedTip) public pinnedTips;
    /// @dev The dropCount at which submitAncestor has proven each header, plus 1.
    mapping(bytes32 headerHash => uint256 generation) private ancestors;

    event CommitteeActivated(bytes32 indexed committeeHash, uint256 previousRound);
    event RestartFollowed(uint256 incarnation);
    /// @notice A restart may have dropped the accepted rounds up to `lastRound`, so their stored results are void.
    event RoundsDropped(uint256 lastRound);
    /// @notice `evidence` is the header's summary and its certificate without keys, for submitFork after the tip has moved on.
    event HeaderAccepted(bytes evidence);
    event VerifierStopped(Status status);

    /// @notice The verifier accepts and serves nothing any more.
    error Stopped(Status status);
    /// @notice The round's sample time is too far ahead of block.timestamp.
    error FutureRound(uint256 round);
    /// @notice The round is `age` seconds old, which exceeds MAX_UPDATE_AGE.
    error StaleUpdate(uint256 age, uint256 maxUpdateAge);
    /// @notice The header is not of the verifier's incarnation. A later one needs submitHistory first.
    error WrongIncarnation(uint256 incarnation, uint256 expectedIncarnation);
    /// @notice The committee's last round is known, so its successor needs submitHandover first.
    error TermEnded(uint256 lastRound);
    /// @notice The header names no new committee.
    error NotHandover();
    /// @notice The headers do not contradict each other.
    error NotFork();
    /// @notice The header's round is below `minRound`.
    error OutdatedHeader(uint256 round, uint256 minRound);
    /// @notice The ancestor is not the first header from `tipRound` on.
    error WrongAncestor(uint256 tipRound);
    /// @notice A restart has made the round its base, or may have dropped an earlier answer to the same time.
    error UnknownRound();
    /// @notice The committee is neither active nor recently retired.
    error UnknownCommittee(bytes32 committeeHash);

    /// @param committee The committee that follows `checkpoint`, as in submitHandover.
    constructor(Network memory network, Checkpoint memory checkpoint, bytes memory committee, uint32 maxUpdateAge) {
        NETWORK_ID = network.networkId;
        GENESIS_TIME_MS = network.genesisTimeMs;
        PERIOD_MS = network.periodMs;
        MAX_CLOCK_SKEW_MS = network.maxClockSkewMs;
        CHECKPOINT_ROUND = checkpoint.round;
        MAX_UPDATE_AGE = maxUpdateAge;

        Header memory header;
        (header.hash, header.round, header.incarnation) = (checkpoint.hash, checkpoint.round, checkpoint.incarnation);
        header.timestampMs = checkpoint.timestampMs;
        setTip(header, computeTime(header), false);
        checkActive();
        termParentHash = checkpoint.hash;
        activateCommittee(checkpoint.nextCommitteeHash, committee);
    }

    /// @notice Replaces the committee by the successor that its last header names. Stops the verifier if that header contradicts
    /// the tip, and no restart explains it.
    /// @param encodedHeader The summary and the body.
    /// @param committee The successor's summary, and y.c0[48] y.c1[48] of its negated key sum.
    function submitHandover(bytes calldata encodedHeader, bytes calldata certificate, bytes calldata committee) external {
        checkActive();
        Header memory header = Headers.decodeWithBody(encodedHeader);
        if (!header.isHandover) revert NotHandover();
        checkFollowsCheckpoint(header);
        if (header.incarnation > tip.incarnation) revert WrongIncarnation(header.incarnation, tip.incarnation);
        uint256 restart = header.verifyLink(certificate, NETWORK_ID, table);
        if (!isSameHeader(tip, header)) {
            bool isNext = header.round > tip.round && header.previousRound >= tip.round && header.incarnation == tip.incarnation;
            if (tip.isHandover || !isNext && restart <= tip.round) return stop();
            if (!isNext) dropRounds();
        }

        uint256 endRound = restart == 0 ? header.round : restart;
        checkNotFuture(endRound);
        if (restart > baseRestart) baseRestart = uint40(restart);
        termParentHash = restart == 0 ? header.hash : bytes32(0);
        uint256 time = computeTime(header);
        uint256 evidenceDeadline = min(block.timestamp + EVIDENCE_PERIOD, time + TRUST_PERIOD);
        retiredTerms[table.getHash()] = RetiredTerm(table, uint40(endRound), uint40(evidenceDeadline), restart != 0, header.hash);
        setTip(header, time, false);
        activateCommittee(header.nextCommitteeHash, committee);
    }

    /// @notice Moves to a header of any incarnation if the tip is in its history. If a restart has dropped the tip, it also voids
    /// the stored results. Otherwise it stops the verifier.
    /// @param encodedHeader The summary and the body of a header of the active committee.
    /// @param encodedAncestor The same for the first header of its chain from the tip's round on. It and the proof may be empty
    /// if a restart follows the tip, which then counts as dropped.
    /// @param proof The ancestor's leaf and path in the header's history. It is empty if they are the same header.
    function submitHistory(bytes calldata encodedHeader, bytes calldata certificate, bytes calldata encodedAncestor, bytes calldata proof)
        external
    {
        checkActive();
        Header memory header = Headers.decodeWithBody(encodedHeader);
        uint256 restart = header.verifyLink(certificate, NETWORK_ID, table);
        if (tip.isHandover) checkNotDropped(header);
        Status status = compareHistory(tip, header, restart, encodedAncestor, proof);
        if (status == Status.Active && header.round == tip.round) return;
        if (status == Status.Forked || tip.isHandover) return stop();
        uint256 time = computeTime(header);
        if (!header.isHandover) {
            // A stale header does not become the tip, but its proof of a truncation voids the results.
            bool isProvenLost = status == Status.Truncated && encodedAncestor.length != 0 && tip.time > droppedTime;
            if (isProvenLost && block.timestamp > time + MAX_UPDATE_AGE) return dropRounds();
            checkFresh(time);
        }
        if (status == Status.Truncated) dropRounds();
        if (restart > baseRestart) {
            checkNotFuture(restart);
            baseRestart = uint40(restart);
        }
        if (restart == 0) emitHeader(encodedHeader, certificate);
        if (header.incarnation != tip.incarnation) emit RestartFollowed(header.incarnation);
        setTip(header, time, header.isHandover);
    }

    /// @notice Keeps the tip for challengeTip. A forged branch could otherwise stay ahead of every real header.
    function pinTip() external {
        pinnedTips[msg.sender] = tip;
    }

    /// @notice Stops the verifier if the caller's pinned tip is not in a header's history. The arguments are those of submitHistory.
    function challengeTip(bytes calldata encodedHeader, bytes calldata certificate, bytes calldata encodedAncestor, bytes calldata proof)
        external
    {
        checkActive();
        Header memory header = Headers.decodeWithBody(encodedHeader);
        uint256 restart = header.verifyLink(certificate, NETWORK_ID, table);
        Tip storage pinned = pinnedTips[msg.sender];
        if (pinned.round < baseRestart || compareHistory(pinned, header, restart, encodedAncestor, proof) != Status.Forked) {
            revert NotFork();
        }
        stop();
    }

    /// @notice Proves a past round by the history of a current header, so that provePriceAfter accepts it without its own certificate.
    /// That is needed once the round's committee has retired, or a restart has followed.
    /// @param proof The ancestor's leaf and path. Both headers have their bodies.
    function submitAncestor(bytes calldata encodedHeader, bytes calldata certificate, bytes calldata encodedAncestor, bytes calldata proof)
        external
    {
        checkActive();
        Header memory header = Headers.decodeWithBody(encodedHeader);
        Header memory ancestor = Headers.decodeWithBody(encodedAncestor);
        if (ancestor.round < CHECKPOINT_ROUND) revert OutdatedHeader(ancestor.round, CHECKPOINT_ROUND);
        if (!acceptHeader(header, computeTime(header), encodedHeader, certificate)) return;
        bytes32 leaf = header.verifyHistoryLeaf(ancestor, proof);
        if (!ancestor.hasLeaf(leaf)) revert Merkle.InvalidProof();
        // A base may never have had a certificate. Its leaf is marked, unless it is a handover.
        RetiredTerm storage term = retiredTerms[ancestor.committeeHash];
        bool isCertified =
            ancestor.isHandover ? term.handoverHash == ancestor.hash && !term.isRestartBase : leaf == ancestor.hashOrdinaryLeaf();
        if (!isCertified || ancestor.incarnation > ancestor.previousRound) revert UnknownRound();
        ancestors[ancestor.hash] = uint256(dropCount) + 1;
    }

    /// @notice Stops the verifier, given two final headers that no chain contains together. The first has the lower or the same round.
    /// @param committeeHashes The signers of each header: the active committee, or one that has retired within the last day.
    /// @param encodedHeaders The summaries. The second needs its body, unless the rounds and heights show the conflict.
    /// @param proof If the headers do not show the conflict, the leaf and path at the first one's height in the second one's history.
    function submitFork(
        bytes32[2] calldata committeeHashes,
        bytes[2] calldata encodedHeaders,
        bytes[2] calldata certificates,
        bytes calldata proof
    ) external {
        checkActive();
        Header memory earlier = Headers.decode(encodedHeaders[0]);
        Header memory later = Headers.decode(encodedHeaders[1]);
        checkFollowsCheckpoint(earlier);
        if (later.round < earlier.round) revert OutdatedHeader(later.round, earlier.round);
        earlier.verifyFinal(certificates[0], NETWORK_ID, findEvidenceTable(committeeHashes[0], earlier));
        later.verifyFinal(certificates[1], NETWORK_ID, findEvidenceTable(committeeHashes[1], later));
        if (!earlier.isFork(later, committeeHashes[0] == committeeHashes[1], proof)) revert NotFork();
        stop();
    }

    /// @notice Stops the verifier, given a header of a committee that has retired within the last day, and that contradicts
    /// the submitted handover: another handover, or any other header from the end of its term on.
    /// @param encodedHeader The summary and the body.
    function challengeHandover(bytes32 committeeHash, bytes calldata encodedHeader, bytes calldata certificate) external {
        checkActive();
        RetiredTerm memory term = getRetiredTerm(committeeHash);
        Header memory header = Headers.decodeWithBody(encodedHeader);
        checkFollowsCheckpoint(header);
        if (header.hash == term.handoverHash || !header.isHandover && header.round < term.endRound) revert NotFork();
        header.verifyLink(certificate, NETWORK_ID, term.table);
        stop();
    }

    /// @notice Stores the keys of up to 120 more members, from the last one backwards. Once all are stored, certificates need no keys.
    /// @param keys u64(weight) bls_public_key[96] y.c0[48] y.c1[48] of each of them, and their multiproof in the key tree.
    function storeKeys(bytes calldata keys) external {
        checkActive();
        table = table.extendTable(keys);
    }

    /// @notice Returns the tip, with the present status, and the active committee with the number of its keys that are not stored.
    function getState() external view returns (Tip memory currentTip, bytes32 committeeHash, uint256 missingKeyCount) {
        currentTip = tip;
        currentTip.status = getStatus();
        return (currentTip, table.getHash(), table.countMissingKeys());
    }

    /// @notice Reports whether submitAncestor has proven a header since the last restart that may have dropped rounds.
    function isAncestor(bytes32 headerHash) public view returns (bool) {
        return ancestors[headerHash] == uint256(dropCount) + 1;
    }

    /// @notice Verifies the certificate of `header`, whose result of computeTime is `time`, and moves the tip to it if it is newer.
    /// @param encodedHeader It starts with the header's summary.
    /// @return isAccepted It is false if the header proves a fork, which has then stopped the verifier.
    function acceptHeader(Header memory header, uint256 time, bytes calldata encodedHeader, bytes calldata certificate)
        internal
        returns (bool isAccepted)
    {
        if (header.isHandover && header.hash == termParentHash) return true;
        if (tip.isHandover && header.round > tip.round) revert TermEnded(tip.round);
        header.verifyFinal(certificate, NETWORK_ID, table);
        if (header.incarnation != tip.incarnation) revert WrongIncarnation(header.incarnation, tip.incarnation);
        if (header.round > tip.round) {
            checkFresh(time);
            setTip(header, time, header.isHandover);
        } else if (!isSameHeader(tip, header)) {
            checkFollowsCheckpoint(header);
            if (header.round == tip.round || header.isHandover) {
                if (tip.isHandover) checkNotDropped(header);
                stop();
                return false;
            }
        }
        emitHeader(encodedHeader, certificate);
        return true;
    }

    /// @notice Returns the time up to which stored results are void. It changes only between transactions, as the prices do.
    function getDroppedTime() internal view returns (uint256) {
        return replacedDroppedTime == 0 ? droppedTime : ~replacedDroppedTime;
    }

    /// @notice Returns the time from which the age of a header counts, in Unix seconds. Reverts for a round of the future.
    function computeTime(Header memory header) internal view returns (uint256) {
        return min(header.timestampMs, checkNotFuture(header.round)) / 1000;
    }

    function checkNotFuture(uint256 round) internal view returns (uint256 sampleTimeMs) {
        unchecked {
            sampleTimeMs = computeSampleTimeMs(round);
            if (sampleTimeMs > block.timestamp * 1000 + PERIOD_MS + MAX_CLOCK_SKEW_MS + MAX_BLOCK_LAG_MS) revert FutureRound(round);
        }
    }

    function checkFresh(uint256 time) internal view {
        unchecked {
            if (block.timestamp > time + MAX_UPDATE_AGE) revert StaleUpdate(block.timestamp - time, MAX_UPDATE_AGE);
        }
    }

    /// @dev Each operand has at most 64 bits.
    function computeSampleTimeMs(uint256 round) internal view returns (uint256) {
        unchecked {
            return GENESIS_TIME_MS + round * PERIOD_MS;
        }
    }

    function checkActive() internal view {
        Status status = getStatus();
        if (status != Status.Active) revert Stopped(status);
    }

    function getTable() internal view returns (address) {
        return table;
    }

    /// @notice Returns Active if `accepted` is in the history of the verified `header`, Truncated if a restart may have dropped it,
    /// and else Forked.
    /// @dev `restart` is the result of verifyLink. The other arguments are those of submitHistory.
    function compareHistory(
        Tip storage accepted,
        Header memory header,
        uint256 restart,
        bytes calldata encodedAncestor,
        bytes calldata proof
    ) private view returns (Status) {
        if (header.incarnation < accepted.incarnation) {
            // An incarnation certifies no round from the next restart on.
            if (header.round < accepted.incarnation) revert WrongIncarnation(header.incarnation, accepted.incarnation);
            checkFollowsCheckpoint(header);
            return Status.Forked;
        }
        if (encodedAncestor.length + proof.length == 0 && header.incarnation > accepted.round) return Status.Truncated;
        Header memory ancestor = Headers.decodeWithBody(encodedAncestor);
        if (ancestor.previousRound >= accepted.round || ancestor.round < accepted.round) revert WrongAncestor(accepted.round);
        if (ancestor.hash != header.hash) {
            bytes32 leaf = header.verifyHistoryLeaf(ancestor, proof);
            if (!ancestor.hasLeaf(leaf)) revert WrongAncestor(accepted.round);
            restart = leaf == ancestor.hashOrdinaryLeaf() ? 0 : header.incarnation;
        }
        if (isSameHeader(accepted, ancestor)) return Status.Active;
        // The ancestor follows a restart, or is the base of one, which needs no certificate.
        return ancestor.incarnation > accepted.round || restart > accepted.round ? Status.Truncated : Status.Forked;
    }

    function dropRounds() private {
        if (replacedDroppedTime == 0) replacedDroppedTime = ~uint256(droppedTime);
        if (tip.time > droppedTime) droppedTime = tip.time;
        unchecked {
            ++dropCount;
        }
        emit RoundsDropped(tip.round);
    }

    /// @dev The tip is a handover. If a restart has proven it, an orphan of that restart contradicts it without a fork.
    function checkNotDropped(Header memory header) private view {
        if (!header.isHandover && header.round < baseRestart) revert NotFork();
    }

    function emitHeader(bytes calldata encodedHeader, bytes calldata certificate) private {
        emit HeaderAccepted(bytes.concat(encodedHeader[:Headers.SUMMARY_SIZE], Headers.removeKeys(certificate, table)));
    }

    function activateCommittee(bytes32 committeeHash, bytes memory committee) private {
        table = Committees.createTable(committeeHash, committee);
        emit CommitteeActivated(committeeHash, tip.round);
    }

    function setTip(Header memory header, uint256 time, bool isHandover) private {
        // compareHistory takes evidence only from the round of the tip's incarnation on, which real headers must reach.
        if (header.incarnation > header.round) revert Headers.InvalidHeader();
        tip = Tip(uint40(header.round), uint40(header.incarnation), uint40(time), Status.Active, isHandover, bytes15(header.hash));
    }

    function stop() private {
        tip.status = Status.Forked;
        emit VerifierStopped(Status.Forked);
    }

    function getStatus() private view returns (Status) {
        return tip.status == Status.Active && block.timestamp > tip.time + TRUST_PERIOD ? Status.Expired : tip.status;
    }

    function isSameHeader(Tip storage accepted, Header memory header) private view returns (bool) {
        return header.round == accepted.round && bytes15(header.hash) == accepted.hashPrefix;
    }

    /// @dev The deployer has chosen a branch, so neither the rounds of another nor the evidence against it count.
    function checkFollowsCheckpoint(Header memory header) private view {
        if (header.round <= CHECKPOINT_ROUND) revert OutdatedHeader(header.round, CHECKPOINT_ROUND + 1);
    }

    function findEvidenceTable(bytes32 committeeHash, Header memory header) private view returns (address) {
        if (committeeHash == table.getHash()) return table;
        RetiredTerm memory term = getRetiredTerm(committeeHash);
        if (term.isRestartBase && !header.isHandover && header.round < term.endRound) revert NotFork();
        return term.table;
    }

    function getRetiredTerm(bytes32 committeeHash) private view returns (RetiredTerm memory term) {
        term = retiredTerms[committeeHash];
        if (block.timestamp > term.evidenceDeadline) revert UnknownCommittee(committeeHash);
    }

    function min(uint256 a, uint256 b) private pure returns (uint256) {
        return a < b ? a : b;
    }
}
