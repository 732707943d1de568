// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Calldata} from "./Calldata.sol";
import {IPriceVerifier, Limits, Price} from "./IPriceVerifier.sol";
import {Merkle} from "./Merkle.sol";

/// @notice Proves and decodes the price words of a round. A word holds the quotes of the pair IDs 4g to 4g + 3 of group g.
/// @dev proof = u16(group count of the round) u16(n) detail_root[32] (u16(g) price_word[32]){n} siblings
/// The siblings are as in Merkle.computeRoot, or the price words of all other groups.
library Results {
    using Calldata for bytes;

    uint256 internal constant GROUP_SIZE = 4;
    uint256 private constant ENTRIES_OFFSET = 36;
    uint256 private constant BPS_PER_UNIT = 10_000;
    uint256 private constant MIN_MANTISSA = 10_000_000;
    uint256 private constant CODES_PER_DECADE = 90_000_000;
    /// @dev The lowest and highest price, with 36 decimals.
    uint256 private constant MIN_VALUE = 1e18;
    uint256 private constant MAX_VALUE = 1e54;
    /// @dev The value of the code 255, which is above every limit.
    uint256 private constant MISSING = type(uint256).max;

    /// @notice Returns the unverified entries of `proof`: one or more times u16(g) price_word[32].
    function getEntries(bytes calldata proof) internal pure returns (bytes calldata) {
        unchecked {
            uint256 end = ENTRIES_OFFSET + Merkle.ENTRY_SIZE * proof.readUint(2, 2);
            if (end == ENTRIES_OFFSET || proof.length < end) revert Merkle.InvalidProof();
            return proof[ENTRIES_OFFSET:end];
        }
    }

    /// @notice Reverts unless `entries`, those of `proof`, are under `resultsRoot`.
    /// @dev The root binds the number of groups, which fixes the depth of each leaf. So no inner node can pass as a price word.
    function verifyEntries(bytes calldata entries, bytes calldata proof, bytes32 resultsRoot) internal pure {
        unchecked {
            uint256 groupCount = proof.readUint(0, 2);
            bytes calldata siblings = proof[ENTRIES_OFFSET + entries.length:];
            bytes32 priceRoot = 32 * proof.readUint(2, 2) + siblings.length == 32 * groupCount
                ? Merkle.computeCompleteRoot(entries, siblings)
                : Merkle.computeRoot(entries, groupCount, siblings);
            if (keccak256(abi.encode(groupCount, priceRoot, proof.readWord(4))) != resultsRoot) revert Merkle.InvalidProof();
        }
    }

    /// @notice Returns the result of `pairId` in `word`, the price word of its group. A missing bound is 0.
    /// @dev Only the first 28 bytes of `word` are read. `distanceBps` is the greater of the two distances.
    function decodePrice(uint256 word, uint256 pairId, uint256 time) internal pure returns (Price memory price, uint256 distanceBps) {
        unchecked {
            uint256 quote = word >> (200 - 56 * (pairId % GROUP_SIZE));
            uint256 code = uint32(quote >> 24);
            price.time = time;
            if (code == 0) return (price, MISSING);
            uint256 mantissa = (code - 1) % CODES_PER_DECADE + MIN_MANTISSA;
            uint256 unit = 10 ** ((code - 1) / CODES_PER_DECADE + 11);
            price.estimate = mantissa * unit;
            price.evidenceAge = decodeAge(uint8(quote));

            (uint256 lowerBps, uint256 upperBps) = (decodeDistance(uint8(quote >> 16)), decodeDistance(uint8(quote >> 8)));
            if (lowerBps != MISSING) price.lowerBound = computeLowerBound(mantissa, unit, lowerBps);
            if (upperBps != MISSING) price.upperBound = computeUpperBound(mantissa, unit, upperBps);
            distanceBps = price.lowerBound == 0 || price.upperBound == 0 ? MISSING : lowerBps > upperBps ? lowerBps : upperBps;
        }
    }

    /// @notice Returns the encoded error for the first limit that an output of decodePrice misses at `age`, or no bytes.
    function findViolation(Price memory price, uint256 distanceBps, uint256 age, Limits calldata limits)
        internal
        pure
        returns (bytes memory violation)
    {
        if (price.estimate == 0) return abi.encodeWithSelector(IPriceVerifier.NoPrice.selector);
        if (age > limits.maxAge) return abi.encodeWithSelector(IPriceVerifier.StalePrice.selector, age, limits.maxAge);
        if (distanceBps > limits.toleranceBps) return abi.encodeWithSelector(IPriceVerifier.TooUncertain.selector, limits.toleranceBps);
        if (price.evidenceAge > limits.maxEvidenceAge) {
            return abi.encodeWithSelector(IPriceVerifier.StaleEvidence.selector, limits.maxEvidenceAge);
        }
    }

    /// @notice Returns the greatest price that is at most mantissa * unit / (1 + distance), or 0.
    function computeLowerBound(uint256 mantissa, uint256 unit, uint256 distanceBps) private pure returns (uint256 bound) {
        unchecked {
            (uint256 numerator, uint256 denominator) = (mantissa * BPS_PER_UNIT, BPS_PER_UNIT + distanceBps);
            while (numerator < MIN_MANTISSA * denominator) (numerator, unit) = (numerator * 10, unit / 10);
            bound = numerator / denominator * unit;
            if (bound < MIN_VALUE) return 0;
        }
    }

    /// @notice Returns the least price that is at least mantissa * unit * (1 + distance), or 0.
    function computeUpperBound(uint256 mantissa, uint256 unit, uint256 distanceBps) private pure returns (uint256 bound) {
        unchecked {
            mantissa = (mantissa * (BPS_PER_UNIT + distanceBps) + BPS_PER_UNIT - 1) / BPS_PER_UNIT;
            while (mantissa >= 10 * MIN_MANTISSA) (mantissa, unit) = ((mantissa + 9) / 10, unit * 10);
            bound = mantissa * unit;
            if (bound > MAX_VALUE) return 0;
        }
    }

    function decodeDistance(uint256 code) private pure returns (uint256 distanceBps) {
        unchecked {
            if (code <= 100) return code;
            if (code <= 150) return 100 + (code - 100) * 2;
            if (code <= 180) return 200 + (code - 150) * 10;
            if (code <= 205) return 500 + (code - 180) * 20;
            if (code <= 225) return 1000 + (code - 205) * 100;
            if (code <= 239) return 3000 + (code - 225) * 500;
            return code <= 254 ? 10_000 + (code - 239) * 10_000 : MISSING;
        }
    }

    function decodeAge(uint256 code) private pure returns (uint256 ageSeconds) {
        unchecked {
            if (code <= 120) return code;
            if (code <= 180) return 120 + (code - 120) * 2;
            if (code <= 216) return 240 + (code - 180) * 10;
            if (code <= 231) return 600 + (code - 216) * 200;
            return code <= 254 ? 3600 + (code - 231) * 3600 : MISSING;
        }
    }
}
