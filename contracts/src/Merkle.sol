// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice Proofs in trees whose unpaired last node moves up unchanged, as in RFC 6962.
library Merkle {
    uint256 internal constant ENTRY_SIZE = 34;

    /// @notice A proof is malformed, or does not lead to the certified root.
    error InvalidProof();

    /// @notice Returns the root of a Keccak tree of `width` leaves. Reverts unless the positions increase and are below `width`.
    /// @dev `entries` is u16(position) leaf[32] for one or more leaves. `siblings` holds exactly the other nodes, in this order:
    /// each leaf climbs until its sibling's subtree holds the next leaf, and takes the siblings that no earlier leaf has computed.
    function computeRoot(bytes memory entries, uint256 width, bytes calldata siblings) internal pure returns (bytes32 root) {
        bool isValid;
        assembly ("memory-safe") {
            // The climbing node is the top of a stack in free memory. Level l has the bit 2^l, which is set in `pending`
            // while the stack holds a left sibling of that level.
            let top := mload(0x40)
            let capacity := 1
            for {} lt(capacity, width) {} { capacity := add(capacity, capacity) }
            let pending := 0
            let cursor := siblings.offset
            let entry := add(entries, 34)
            let last := add(entries, mload(entries))
            let position := shr(240, mload(add(entries, 32)))
            for {} 1 {} {
                mstore(top, mload(entry))
                // The capacity stands for a next leaf in another tree, so that the last leaf climbs to the root.
                let next := capacity
                if lt(entry, last) { next := shr(240, mload(add(entry, 32))) }
                if iszero(lt(position, next)) { break }
                let bit := 1
                for { let limit := shr(1, xor(position, next)) } iszero(gt(bit, limit)) { bit := add(bit, bit) } {
                    if and(pending, bit) {
                        pending := xor(pending, bit)
                        top := sub(top, 32)
                        mstore(top, keccak256(top, 64))
                        continue
                    }
                    if and(position, bit) {
                        mstore(add(top, 32), mload(top))
                        mstore(top, calldataload(cursor))
                        mstore(top, keccak256(top, 64))
                        cursor := add(cursor, 32)
                        continue
                    }
                    if lt(and(add(position, bit), sub(0, bit)), width) {
                        mstore(add(top, 32), calldataload(cursor))
                        mstore(top, keccak256(top, 64))
                        cursor := add(cursor, 32)
                    }
                }
                if iszero(lt(entry, last)) {
                    root := mload(top)
                    isValid := and(eq(entry, last), and(lt(position, width), eq(cursor, add(siblings.offset, siblings.length))))
                    break
                }
                pending := or(pending, bit)
                top := add(top, 32)
                entry := add(entry, ENTRY_SIZE)
                position := next
            }
        }
        if (!isValid) revert InvalidProof();
    }

    /// @notice Is computeRoot for the proof whose `otherLeaves` are all the leaves that `entries` lacks, from left to right.
    /// @dev It is cheaper if `entries` has most leaves.
    function computeCompleteRoot(bytes calldata entries, bytes calldata otherLeaves) internal pure returns (bytes32 root) {
        bool isValid = true;
        assembly ("memory-safe") {
            let start := mload(0x40)
            let output := start
            let cursor := otherLeaves.offset
            let end := add(cursor, otherLeaves.length)
            let entriesEnd := add(entries.offset, entries.length)
            for { let entry := entries.offset } lt(entry, entriesEnd) { entry := add(entry, ENTRY_SIZE) } {
                // The difference wraps around if the position does not increase.
                let gap := sub(add(start, shl(5, shr(240, calldataload(entry)))), output)
                if gap {
                    if gt(gap, sub(end, cursor)) {
                        isValid := 0
                        break
                    }
                    calldatacopy(output, cursor, gap)
                    cursor := add(cursor, gap)
                    output := add(output, gap)
                }
                mstore(output, calldataload(add(entry, 2)))
                output := add(output, 32)
            }
            calldatacopy(output, cursor, sub(end, cursor))

            for { let last := sub(add(output, sub(end, cursor)), 32) } gt(last, start) {} {
                output := start
                let input := start
                for {} lt(input, last) { input := add(input, 64) } {
                    mstore(output, keccak256(input, 64))
                    output := add(output, 32)
                }
                // An unpaired last node moves up. It is not counted if it was paired.
                mstore(output, mload(last))
                last := sub(output, shl(5, gt(input, last)))
            }
            root := mload(start)
        }
        if (!isValid) revert InvalidProof();
    }

    /// @notice Returns the root of a SHA-256 history tree of `width` leaves that has `node` at `position`.
    function computeHistoryRoot(bytes32 node, uint256 position, uint256 width, bytes calldata path) internal pure returns (bytes32) {
        if (position >= width) revert InvalidProof();
        for (; width > 1; (position, width) = (position / 2, (width + 1) / 2)) {
            if (position ^ 1 >= width) continue;
            if (path.length < 32) revert InvalidProof();
            node = sha256(position & 1 == 0 ? abi.encodePacked(hex"01", node, path[:32]) : abi.encodePacked(hex"01", path[:32], node));
            path = path[32:];
        }
        if (path.length != 0) revert InvalidProof();
        return node;
    }
}
