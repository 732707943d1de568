// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Calldata} from "./Calldata.sol";
import {Committees} from "./Committees.sol";
import {Header, Headers} from "./Headers.sol";
import {IPriceVerifier, Limits, Price} from "./IPriceVerifier.sol";
import {Checkpoint, LightClient, Network} from "./LightClient.sol";
import {Results} from "./Results.sol";

/// @notice Verifies the rounds of an oracle network, and stores the newest result of each submitted pair. It is unaudited.
/// @dev update = summary u32(length of the certificate) certificate proof, as in Headers and Results
contract PriceVerifier is IPriceVerifier, LightClient {
    using Calldata for bytes;

    /// @dev Group g is in the slot FIRST_GROUP_SLOT + g: its four quotes, and then the u32 time of their round.
    /// The same transient slot holds the complement of the value that this transaction has replaced, or 0.
    uint256 private constant FIRST_GROUP_SLOT = 1 << 128;
    uint256 private constant TIME_MASK = 0xffffffff;

    /// @notice The greatest age of a round that updatePrices stores, in seconds. It bounds the caller's choice among rounds.
    uint256 public immutable MAX_UPDATE_AGE;

    bool private transient hasUpdated;

    event PricesUpdated(uint256 indexed round, bytes32 headerHash);

    /// @notice The round is `age` seconds old, which exceeds MAX_UPDATE_AGE.
    error StaleUpdate(uint256 age, uint256 maxUpdateAge);
    /// @notice The round is not the first whose timestamp is at least `timeMs`.
    error NotFirstRound(uint256 timeMs);
    /// @notice `timeMs` precedes the newest restart, which may have dropped the round after it.
    error UnknownRound(uint256 timeMs);
    /// @notice The update does not hold the pair.
    error PairNotInUpdate(uint256 pairId);

    constructor(Network memory network, Checkpoint memory checkpoint, bytes memory committee, uint32 maxUpdateAge)
        LightClient(network, checkpoint, committee)
    {
        MAX_UPDATE_AGE = maxUpdateAge;
    }

    /// @inheritdoc IPriceVerifier
    function provePrice(bytes calldata update, uint256 pairId, Limits calldata limits) external returns (Price memory) {
        updatePrices(update);
        return getPrice(pairId, limits);
    }

    /// @inheritdoc IPriceVerifier
    function provePriceAfter(bytes calldata update, uint256 pairId, uint256 timeMs, Limits calldata limits)
        external
        returns (Price memory)
    {
        checkActive();
        (Header memory header, bytes calldata certificate, bytes calldata proof) = decodeUpdate(update);
        if (timeMs <= header.previousTimestampMs || timeMs > header.timestampMs) revert NotFirstRound(timeMs);
        if (tip.incarnation != 0 && timeMs <= computeSampleTimeMs(tip.incarnation) + MAX_CLOCK_SKEW_MS) revert UnknownRound(timeMs);
        uint256[] memory entries = Results.decodeEntries(proof);
        uint256 word = findWord(entries, pairId);
        Results.verifyEntries(entries, proof, header.resultsRoot);
        uint256 time = computeTime(header);
        if (!acceptHeader(header, time, certificate)) checkActive();

        (Price memory price, uint256 distanceBps) = Results.decodePrice(word, pairId, time);
        revertUnlessEmpty(Results.findViolation(price, distanceBps, (header.timestampMs - timeMs + 999) / 1000, limits));
        return price;
    }

    /// @inheritdoc IPriceVerifier
    function verifyPair(string calldata pair, uint256 pairId, bytes calldata path) external view {
        checkActive();
        Committees.verifyPair(getTable(), pair, pairId, path);
    }

    /// @notice Returns the stored result of a pair, whatever its age and bounds, for monitoring. Use getPrice to value anything.
    /// @return price A missing estimate or bound is 0. The time is 0 if the pair was never submitted.
    /// @return distanceBps The greater distance of a bound from the estimate. A missing one, like an unknown age, is 2^256 - 1.
    function getUncheckedPrice(uint256 pairId) external view returns (Price memory price, uint256 distanceBps) {
        checkActive();
        (uint256 stored,) = loadGroup(pairId / Results.GROUP_SIZE);
        return Results.decodePrice(stored, pairId, stored & TIME_MASK);
    }

    /// @inheritdoc IPriceVerifier
    function updatePrices(bytes calldata update) public {
        checkActive();
        (Header memory header, bytes calldata certificate, bytes calldata proof) = decodeUpdate(update);
        uint256 time = computeTime(header);
        uint256[] memory entries = Results.decodeEntries(proof);
        if (!hasOlderGroup(entries, time)) return;
        if (block.timestamp > time + MAX_UPDATE_AGE) revert StaleUpdate(block.timestamp - time, MAX_UPDATE_AGE);
        if (!acceptHeader(header, time, certificate)) return;

        // verifyEntries overwrites the entries. If it reverts, that also undoes the stores.
        storeGroups(entries, time);
        Results.verifyEntries(entries, proof, header.resultsRoot);
        emit PricesUpdated(header.round, header.hash);
    }

    /// @inheritdoc IPriceVerifier
    function getPrice(uint256 pairId, Limits calldata limits) public view returns (Price memory price) {
        checkActive();
        (uint256 stored, uint256 replacedComplement) = loadGroup(pairId / Results.GROUP_SIZE);
        bytes memory violation;
        if (replacedComplement != 0) {
            (price, violation) = checkGroup(~replacedComplement, pairId, limits);
            if (violation.length == 0) return price;
        }
        (price, violation) = checkGroup(stored, pairId, limits);
        revertUnlessEmpty(violation);
    }

    /// @notice Stores each entry whose group has an older time, unless this transaction has already replaced that group.
    function storeGroups(uint256[] memory entries, uint256 time) private {
        bool isFirstUpdate = !hasUpdated;
        hasUpdated = true;
        assembly ("memory-safe") {
            let end := add(entries, shl(5, mload(entries)))
            for { let cursor := add(entries, 32) } lt(cursor, end) { cursor := add(cursor, 64) } {
                let slot := add(FIRST_GROUP_SLOT, mload(cursor))
                if iszero(isFirstUpdate) { if tload(slot) { continue } }
                let stored := sload(slot)
                if gt(time, and(stored, TIME_MASK)) {
                    tstore(slot, not(stored))
                    sstore(slot, or(and(mload(add(cursor, 32)), not(TIME_MASK)), and(time, TIME_MASK)))
                }
            }
        }
    }

    function hasOlderGroup(uint256[] memory entries, uint256 time) private view returns (bool) {
        for (uint256 index = 0; index < entries.length; index += 2) {
            (uint256 stored,) = loadGroup(entries[index]);
            if (stored & TIME_MASK < time) return true;
        }
        return false;
    }

    function checkGroup(uint256 stored, uint256 pairId, Limits calldata limits)
        private
        view
        returns (Price memory price, bytes memory violation)
    {
        uint256 distanceBps;
        (price, distanceBps) = Results.decodePrice(stored, pairId, stored & TIME_MASK);
        violation = Results.findViolation(price, distanceBps, block.timestamp > price.time ? block.timestamp - price.time : 0, limits);
    }

    function loadGroup(uint256 group) private view returns (uint256 stored, uint256 replacedComplement) {
        if (group > type(uint16).max) revert NoPrice();
        assembly ("memory-safe") {
            stored := sload(add(FIRST_GROUP_SLOT, group))
            replacedComplement := tload(add(FIRST_GROUP_SLOT, group))
        }
    }

    function decodeUpdate(bytes calldata update)
        private
        pure
        returns (Header memory header, bytes calldata certificate, bytes calldata proof)
    {
        uint256 start = Headers.SUMMARY_SIZE + 4;
        uint256 end = start + update.readUint(Headers.SUMMARY_SIZE, 4);
        if (update.length < end) revert Headers.InvalidHeader();
        return (Headers.decode(update[:Headers.SUMMARY_SIZE]), update[start:end], update[end:]);
    }

    function findWord(uint256[] memory entries, uint256 pairId) private pure returns (uint256) {
        for (uint256 index = 0; index < entries.length; index += 2) {
            if (entries[index] == pairId / Results.GROUP_SIZE) return entries[index + 1];
        }
        revert PairNotInUpdate(pairId);
    }

    function revertUnlessEmpty(bytes memory encodedError) private pure {
        assembly ("memory-safe") {
            if mload(encodedError) { revert(add(encodedError, 32), mload(encodedError)) }
        }
    }
}
