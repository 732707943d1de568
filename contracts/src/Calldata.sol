// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice Reads big-endian fields of packed calldata.
library Calldata {
    /// @notice Returns the integer of `size` bytes at `offset`. The caller has checked the length of `data`.
    function readUint(bytes calldata data, uint256 offset, uint256 size) internal pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := shr(sub(256, shl(3, size)), calldataload(add(data.offset, offset)))
        }
    }

    /// @notice Returns the 32 bytes at `offset`. The caller has checked the length of `data`.
    function readWord(bytes calldata data, uint256 offset) internal pure returns (bytes32 word) {
        assembly ("memory-safe") {
            word := calldataload(add(data.offset, offset))
        }
    }
}
