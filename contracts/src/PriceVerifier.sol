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
    uint256 private constant ENTRY_SIZE = 34;

    event PricesUpdated(uint256 round);

    /// @notice The round is not the first whose timestamp is at least `timeMs`.
    error NotFirstRound(uint256 timeMs);
    /// @notice The update does not hold the pair.
    error PairNotInUpdate(uint256 pairId);

    constructor(Network memory network, Checkpoint memory checkpoint, bytes memory committee, uint32 maxUpdateAge)
        LightClient(network, checkpoint, committee, maxUpdateAge)
    {}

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
        (bytes calldata certificate, bytes calldata proof) = splitUpdate(update);
        Header memory header = Headers.decode(update[:Headers.SUMMARY_SIZE]);
        if (timeMs <= header.previousTimestampMs || timeMs > header.timestampMs) revert NotFirstRound(timeMs);
        bytes calldata entries = Results.getEntries(proof);
        uint256 word = findWord(entries, pairId);
        Results.verifyEntries(entries, proof, header.resultsRoot);
        uint256 time = computeTime(header);
        if (!isAncestor(header.hash)) {
            if (tip.incarnation != 0 && timeMs <= computeSampleTimeMs(tip.incarnation)) revert UnknownRound();
            if (!acceptHeader(header, time, update, certificate)) checkActive();
        }

        (Price memory price, uint256 distanceBps) = Results.decodePrice(word, pairId, time);
        revertUnlessEmpty(Results.findViolation(price, distanceBps, (header.timestampMs - timeMs + 999) / 1000, limits));
        return price;
    }

    /// @inheritdoc IPriceVerifier
    function verifyPair(string calldata pair, uint256 pairId, bytes calldata path) external view {
        checkActive();
        Committees.verifyPair(getTable(), pair, pairId, path);
    }

    /// @notice Returns stored results, whatever their age and bounds, for monitoring. Use getPrice to value anything.
    /// @return prices A missing estimate or bound is 0. The time is 0 if the pair was never submitted, or its result is void.
    /// @return distancesBps The greater distance of a bound from the estimate. A missing one, like an unknown age, is 2^256 - 1.
    function getUncheckedPrices(uint16[] calldata pairIds) external view returns (Price[] memory prices, uint256[] memory distancesBps) {
        checkActive();
        (prices, distancesBps) = (new Price[](pairIds.length), new uint256[](pairIds.length));
        for (uint256 index = 0; index < pairIds.length; ++index) {
            uint256 stored = clearIfVoid(loadGroup(pairIds[index] / Results.GROUP_SIZE));
            (prices[index], distancesBps[index]) = Results.decodePrice(stored, pairIds[index], stored & TIME_MASK);
        }
    }

    /// @inheritdoc IPriceVerifier
    function updatePrices(bytes calldata update) public {
        checkActive();
        (bytes calldata certificate, bytes calldata proof) = splitUpdate(update);
        Header memory header = Headers.decode(update[:Headers.SUMMARY_SIZE]);
        uint256 time = computeTime(header);
        bytes calldata entries = Results.getEntries(proof);
        // No stored result is newer than the tip, which therefore also replaces those of its own second.
        uint256 endTime = header.round < tip.round ? time : time + 1;
        if (header.round <= tip.round && !hasOlderGroup(entries, time, endTime)) return;
        checkFresh(time);
        Results.verifyEntries(entries, proof, header.resultsRoot);
        if (!acceptHeader(header, time, update, certificate)) return;
        storeGroups(entries, time, endTime);
        emit PricesUpdated(header.round);
    }

    /// @inheritdoc IPriceVerifier
    function getPrice(uint256 pairId, Limits calldata limits) public view returns (Price memory price) {
        checkActive();
        uint256 group = pairId / Results.GROUP_SIZE;
        uint256 stored = loadGroup(group);
        uint256 replacedComplement;
        assembly ("memory-safe") {
            replacedComplement := tload(add(FIRST_GROUP_SLOT, group))
        }
        bytes memory violation;
        if (replacedComplement != 0) {
            (price, violation) = checkGroup(~replacedComplement, pairId, limits);
            if (violation.length == 0) return price;
        }
        (price, violation) = checkGroup(stored, pairId, limits);
        revertUnlessEmpty(violation);
    }

    /// @notice Stores each entry whose group has a time below `endTime`, unless this transaction has already replaced that group.
    function storeGroups(bytes calldata entries, uint256 time, uint256 endTime) private {
        // solhint-disable-next-line avoid-tx-origin
        if (msg.sender == tx.origin && msg.sender.code.length == 0) {
            // This call is the whole transaction, so no consumer reads before or after it. That saves 220 gas per group.
            assembly ("memory-safe") {
                let end := add(entries.offset, entries.length)
                for { let entry := entries.offset } lt(entry, end) { entry := add(entry, ENTRY_SIZE) } {
                    let slot := add(FIRST_GROUP_SLOT, shr(240, calldataload(entry)))
                    if lt(and(sload(slot), TIME_MASK), endTime) { sstore(slot, or(shl(32, shr(32, calldataload(add(entry, 2)))), time)) }
                }
            }
            return;
        }
        assembly ("memory-safe") {
            let end := add(entries.offset, entries.length)
            for { let entry := entries.offset } lt(entry, end) { entry := add(entry, ENTRY_SIZE) } {
                let slot := add(FIRST_GROUP_SLOT, shr(240, calldataload(entry)))
                let stored := sload(slot)
                if and(lt(and(stored, TIME_MASK), endTime), iszero(tload(slot))) {
                    tstore(slot, not(stored))
                    sstore(slot, or(shl(32, shr(32, calldataload(add(entry, 2)))), time))
                }
            }
        }
    }

    /// @notice Reports whether storeGroups would change a group.
    function hasOlderGroup(bytes calldata entries, uint256 time, uint256 endTime) private view returns (bool) {
        for (uint256 offset = 0; offset < entries.length; offset += ENTRY_SIZE) {
            uint256 stored = loadGroup(entries.readUint(offset, 2));
            if (stored & TIME_MASK < endTime && stored != entries.readUint(offset + 2, 32) & ~TIME_MASK | time) return true;
        }
        return false;
    }

    function clearIfVoid(uint256 stored) private view returns (uint256) {
        return stored & TIME_MASK > getDroppedTime() ? stored : 0;
    }

    function checkGroup(uint256 stored, uint256 pairId, Limits calldata limits)
        private
        view
        returns (Price memory price, bytes memory violation)
    {
        stored = clearIfVoid(stored);
        uint256 distanceBps;
        (price, distanceBps) = Results.decodePrice(stored, pairId, stored & TIME_MASK);
        violation = Results.findViolation(price, distanceBps, block.timestamp > price.time ? block.timestamp - price.time : 0, limits);
    }

    function loadGroup(uint256 group) private view returns (uint256 stored) {
        if (group > type(uint16).max) revert NoPrice();
        assembly ("memory-safe") {
            stored := sload(add(FIRST_GROUP_SLOT, group))
        }
    }

    function splitUpdate(bytes calldata update) private pure returns (bytes calldata certificate, bytes calldata proof) {
        unchecked {
            uint256 start = Headers.SUMMARY_SIZE + 4;
            uint256 end = start + update.readUint(Headers.SUMMARY_SIZE, 4);
            if (update.length < end) revert Headers.InvalidHeader();
            return (update[start:end], update[end:]);
        }
    }

    function findWord(bytes calldata entries, uint256 pairId) private pure returns (uint256) {
        for (uint256 offset = 0; offset < entries.length; offset += ENTRY_SIZE) {
            if (entries.readUint(offset, 2) == pairId / Results.GROUP_SIZE) return entries.readUint(offset + 2, 32);
        }
        revert PairNotInUpdate(pairId);
    }

    function revertUnlessEmpty(bytes memory encodedError) private pure {
        assembly ("memory-safe") {
            if mload(encodedError) { revert(add(encodedError, 32), mload(encodedError)) }
        }
    }
}
