// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.4;

/// @notice What a consumer requires of a price. A read reverts unless every limit holds.
struct Limits {
    // The greatest distance of either bound from the estimate, in basis points.
    uint32 toleranceBps;
    // The greatest age of the round, in seconds.
    uint32 maxAge;
    // The greatest age of the evidence for the bounds when the round was sampled, in seconds. A firm price has at most 240.
    uint32 maxEvidenceAge;
}

/// @notice A certified result. Values have 36 decimals, which represent every price exactly.
struct Price {
    uint256 estimate;
    uint256 lowerBound;
    uint256 upperBound;
    // The Unix time of the round, in seconds. It can be ahead of block.timestamp.
    uint256 time;
    // The age of the evidence at that time, in seconds.
    uint256 evidenceAge;
}

/// @notice The functions that a consumer calls.
interface IPriceVerifier {
    /// @notice The round has no estimate for the pair, no round with the pair was submitted, or a restart has voided it.
    error NoPrice();
    /// @notice A bound is missing or further than `toleranceBps` from the estimate.
    error TooUncertain(uint256 toleranceBps);
    /// @notice The evidence for the bounds has an unknown age, or one above `maxEvidenceAge`.
    error StaleEvidence(uint256 maxEvidenceAge);
    /// @notice The round is `age` seconds old, which exceeds `maxAge`.
    error StalePrice(uint256 age, uint256 maxAge);

    /// @notice Verifies `update` and stores its results, except where the stored ones are at least as new.
    /// @dev It does nothing, and does not verify `update`, if none is newer. So a concurrent update does not revert the caller.
    function updatePrices(bytes calldata update) external;

    /// @notice Calls updatePrices and then getPrice.
    function provePrice(bytes calldata update, uint256 pairId, Limits calldata limits) external returns (Price memory);

    /// @notice Returns a pair's result in the first round whose timestamp is at least `timeMs`. `update` must be of that round.
    /// @dev Only one round qualifies, so the caller has no choice. `limits.maxAge` bounds how long after `timeMs` that round may be.
    function provePriceAfter(bytes calldata update, uint256 pairId, uint256 timeMs, Limits calldata limits)
        external
        returns (Price memory);

    /// @notice Returns the stored result of a pair.
    /// @dev If this transaction has replaced a result that meets `limits`, it returns the replaced one. So all reads of one
    /// transaction with the same arguments return the same price.
    function getPrice(uint256 pairId, Limits calldata limits) external view returns (Price memory);

    /// @notice Reverts unless `path` proves that `pair`, such as "BTC-USD", has the permanent ID `pairId`.
    function verifyPair(string calldata pair, uint256 pairId, bytes calldata path) external view;
}
