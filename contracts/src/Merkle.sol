// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice Proofs in trees whose unpaired last node moves up unchanged, as in RFC 6962.
library Merkle {
    /// @notice A proof is malformed, or does not lead to the certified root.
    error InvalidProof();

    /// @notice Returns the root of a Keccak tree of `width` leaves.
    /// @dev `nodes`, which is overwritten, alternates the position and the value of one or more leaves, by increasing position.
    /// `siblings` holds exactly the other nodes that are needed, from the lowest level upwards and from left to right.
    function computeRoot(uint256[] memory nodes, uint256 width, bytes calldata siblings) internal pure returns (bytes32 root) {
        bool isValid;
        assembly ("memory-safe") {
            let start := add(nodes, 32)
            let end := add(start, shl(5, mload(nodes)))
            let cursor := siblings.offset
            isValid := and(gt(end, start), lt(mload(sub(end, 64)), width))
            for {} gt(width, 1) { width := shr(1, add(width, 1)) } {
                let output := start
                for { let input := start } lt(input, end) { output := add(output, 64) } {
                    let position := mload(input)
                    let node := mload(add(input, 32))
                    input := add(input, 64)
                    if lt(xor(position, 1), width) {
                        let side := shl(5, and(position, 1))
                        mstore(side, node)
                        switch and(lt(input, end), eq(mload(input), xor(position, 1)))
                        case 0 {
                            mstore(xor(side, 32), calldataload(cursor))
                            cursor := add(cursor, 32)
                        }
                        default {
                            mstore(32, mload(add(input, 32)))
                            input := add(input, 64)
                        }
                        node := keccak256(0, 64)
                    }
                    mstore(output, shr(1, position))
                    mstore(add(output, 32), node)
                }
                end := output
            }
            root := mload(add(start, 32))
            isValid := and(isValid, eq(cursor, add(siblings.offset, siblings.length)))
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
