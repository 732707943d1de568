// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {AggregatorV3Interface} from "./AggregatorV3Interface.sol";
import {IPriceVerifier, Limits, Price} from "./IPriceVerifier.sol";

/// @notice A pair's name with the arguments of IPriceVerifier.verifyPair.
struct PairProof {
    string pair;
    uint16 pairId;
    bytes path;
}

/// @notice On a rollup, reads revert while the sequencer is down and for `gracePeriod` seconds after, so that borrowers can act first.
struct Sequencer {
    // It is zero on a chain without a sequencer.
    AggregatorV3Interface uptimeFeed;
    uint32 gracePeriod;
}

/// @notice Serves one pair to a protocol that checks nothing itself: a read reverts unless the price meets the deployer's limits.
/// It has no owner, and is unaudited.
contract PriceAdapter is AggregatorV3Interface {
    uint8 private constant PRICE_DECIMALS = 36;
    uint256 private constant BPS_PER_UNIT = 10_000;

    IPriceVerifier public immutable VERIFIER;
    uint16 public immutable PAIR_ID;
    uint32 public immutable TOLERANCE_BPS;
    uint32 public immutable MAX_AGE;
    uint32 public immutable MAX_EVIDENCE_AGE;
    AggregatorV3Interface public immutable UPTIME_FEED;
    uint32 public immutable GRACE_PERIOD;
    uint8 private immutable DECIMALS;

    string public description;

    /// @notice `decimalCount` exceeds 36.
    error TooManyDecimals(uint8 decimalCount);
    /// @notice Rounding the price to `decimalCount` decimals would change it by more than one basis point.
    error PrecisionLoss(uint8 decimalCount);
    /// @notice Only the latest round is stored.
    error RoundNotStored(uint80 roundId);
    /// @notice The sequencer is down, or its grace period has not ended.
    error SequencerUnavailable();

    constructor(IPriceVerifier verifier, PairProof memory proof, uint8 decimalCount, Limits memory limits, Sequencer memory sequencer) {
        if (decimalCount > PRICE_DECIMALS) revert TooManyDecimals(decimalCount);
        verifier.verifyPair(proof.pair, proof.pairId, proof.path);
        (VERIFIER, PAIR_ID, DECIMALS) = (verifier, proof.pairId, decimalCount);
        (TOLERANCE_BPS, MAX_AGE, MAX_EVIDENCE_AGE) = (limits.toleranceBps, limits.maxAge, limits.maxEvidenceAge);
        (UPTIME_FEED, GRACE_PERIOD) = (sequencer.uptimeFeed, sequencer.gracePeriod);
        description = proof.pair;
    }

    /// @notice Returns latestRoundData if `id` is its round ID.
    function getRoundData(uint80 id) external view returns (uint80, int256, uint256, uint256, uint80) {
        (uint80 roundId, int256 answer, uint256 startedAt, uint256 updatedAt,) = latestRoundData();
        if (id != roundId) revert RoundNotStored(id);
        return (roundId, answer, startedAt, updatedAt, roundId);
    }

    /// @notice Returns the answer of latestRoundData. Aave calls this function of the older interface.
    function latestAnswer() external view returns (int256 answer) {
        (, answer,,,) = latestRoundData();
    }

    function decimals() external view returns (uint8) {
        return DECIMALS;
    }

    function version() external pure returns (uint256) {
        return 1;
    }

    /// @notice Returns the estimate. The round ID is the round's Unix time in seconds, so it increases with gaps.
    /// @dev The times are at most block.timestamp, from which consumers subtract them.
    function latestRoundData()
        public
        view
        returns (uint80 roundId, int256 answer, uint256 startedAt, uint256 updatedAt, uint80 answeredInRound)
    {
        checkSequencer();
        Price memory price = VERIFIER.getPrice(PAIR_ID, Limits(TOLERANCE_BPS, MAX_AGE, MAX_EVIDENCE_AGE));
        uint256 divisor = 10 ** (PRICE_DECIMALS - DECIMALS);
        if (price.estimate % divisor * BPS_PER_UNIT > price.estimate) revert PrecisionLoss(DECIMALS);
        updatedAt = price.time < block.timestamp ? price.time : block.timestamp;
        return (uint80(price.time), int256(price.estimate / divisor), updatedAt, updatedAt, uint80(price.time));
    }

    function checkSequencer() private view {
        if (address(UPTIME_FEED) == address(0)) return;
        // The answer is 0 while the sequencer is up. The start is that of this state, or 0 before the feed's first report.
        (, int256 answer, uint256 startedAt,,) = UPTIME_FEED.latestRoundData();
        if (answer != 0 || startedAt == 0 || block.timestamp < startedAt + GRACE_PERIOD) revert SequencerUnavailable();
    }
}
