// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice BLS12-381 on the precompiles of EIP-2537, with signatures in G1 and keys in G2.
/// @dev A key in memory is x.c0[48] x.c1[48] y.c0[48] y.c1[48]. A sum is the memory address of 512 bytes: its value
/// and the next operand, in the encoding of the precompiles.
library Bls {
    /// @notice A key is not on the curve, its y coordinate has the wrong sign, or the chain lacks the precompiles.
    error InvalidKey();
    /// @notice The signers have not signed this header, for this network, with the verifier's committee.
    error InvalidSignature();

    /// @notice Returns a sum whose value is the identity.
    function newSum() internal pure returns (uint256 sum) {
        assembly ("memory-safe") {
            sum := mload(0x40)
            mstore(0x40, add(sum, 512))
            calldatacopy(sum, calldatasize(), 512)
        }
    }

    /// @notice Sets `sum` to the key at the memory address `key`, which must be on the curve.
    function setKey(uint256 sum, uint256 key) internal pure {
        assembly ("memory-safe") {
            mcopy(add(sum, 16), key, 48)
            mcopy(add(sum, 80), add(key, 48), 48)
            mcopy(add(sum, 144), add(key, 96), 48)
            mcopy(add(sum, 208), add(key, 144), 48)
        }
    }

    /// @notice Adds the key at the memory address `key` to `sum`. Reverts unless that key is on the curve.
    function addKey(uint256 sum, uint256 key) internal view {
        unchecked {
            setKey(sum + 256, key);
        }
        bool isValid;
        assembly ("memory-safe") {
            isValid := staticcall(gas(), 0x0d, sum, 512, sum, 256)
            isValid := and(isValid, eq(returndatasize(), 256))
        }
        if (!isValid) revert InvalidKey();
    }

    /// @notice Replaces compressed_key[96] y.c0[48] y.c1[48] at the memory address `key` by that key, or by its negation.
    /// @dev y is the untrusted coordinate of the result. Only its sign is checked, so the caller must pass the result to addKey.
    function decompressKey(uint256 key, bool isNegated) internal pure {
        bool isValid;
        assembly ("memory-safe") {
            // The compressed form starts with x.c1, whose first three bits are flags.
            let flags := byte(0, mload(key))
            mcopy(0, key, 48)
            mcopy(key, add(key, 48), 48)
            mcopy(add(key, 48), 0, 48)
            mstore8(add(key, 48), and(flags, 0x1f))

            // The sign is that of y.c1, or of y.c0 if y.c1 is zero. It is set above (p - 1) / 2.
            let part := add(key, 96)
            if or(mload(add(part, 48)), mload(add(part, 64))) { part := add(part, 48) }
            let high := shr(128, mload(part))
            let sign := gt(high, 0x0d0088f51cbff34d258dd3db21a5d66b)
            if eq(high, 0x0d0088f51cbff34d258dd3db21a5d66b) {
                sign := gt(mload(add(part, 16)), 0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555)
            }
            isValid := eq(shr(5, flags), or(4, xor(sign, isNegated)))
        }
        if (!isValid) revert InvalidKey();
    }

    /// @notice Reverts unless `signature` (96 bytes, uncompressed) signs `message` under the negation of the sum `negatedKey`.
    /// @dev The pairing precompile checks that both points are in their subgroups.
    function verifySignature(bytes memory message, bytes calldata signature, uint256 negatedKey) internal view {
        bytes memory uniformBytes = expandMessage(message);
        bool isValid;
        assembly ("memory-safe") {
            // Reduces the 64 bytes at `source` modulo p with the modexp precompile, and maps them to a G1 point at `target`.
            function mapToG1(source, target, buffer) -> success {
                mstore(buffer, 64)
                mstore(add(buffer, 32), 1)
                mstore(add(buffer, 64), 64)
                mcopy(add(buffer, 96), source, 64)
                mstore8(add(buffer, 160), 1)
                mstore(add(buffer, 161), 0x1a0111ea397fe69a4b1ba7b6434bacd7)
                mstore(add(buffer, 193), 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab)
                success := staticcall(gas(), 0x05, buffer, 225, buffer, 64)
                success := and(success, staticcall(gas(), 0x10, buffer, 64, target, 128))
            }
            let input := mload(0x40)
            isValid := mapToG1(add(uniformBytes, 32), input, add(input, 256))
            isValid := and(isValid, mapToG1(add(uniformBytes, 96), add(input, 128), add(input, 256)))
            isValid := and(isValid, staticcall(gas(), 0x0b, input, 256, input, 128))

            mcopy(add(input, 128), negatedKey, 256)
            mstore(add(input, 384), 0)
            mstore(add(input, 448), 0)
            calldatacopy(add(input, 400), signature.offset, 48)
            calldatacopy(add(input, 464), add(signature.offset, 48), 48)
            // The generator of G2.
            mstore(add(input, 512), 0x024aa2b2f08f0a91260805272dc51051)
            mstore(add(input, 544), 0xc6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8)
            mstore(add(input, 576), 0x13e02b6052719f607dacd3a088274f65)
            mstore(add(input, 608), 0x596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e)
            mstore(add(input, 640), 0x0ce5d527727d6e118cc9cdc6da2e351a)
            mstore(add(input, 672), 0xadfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801)
            mstore(add(input, 704), 0x0606c4a02ea734cc32acd2b02bc28b99)
            mstore(add(input, 736), 0xcb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be)
            isValid := and(isValid, staticcall(gas(), 0x0f, input, 768, 0, 32))
            isValid := and(isValid, and(eq(returndatasize(), 32), eq(mload(0), 1)))
            // The identity is not a valid key.
            if iszero(or(mload(add(negatedKey, 32)), mload(add(negatedKey, 96)))) { isValid := 0 }
        }
        if (!isValid) revert InvalidSignature();
    }

    /// @notice Returns the 128 bytes of expand_message_xmd in RFC 9380.
    function expandMessage(bytes memory message) private view returns (bytes memory output) {
        assembly ("memory-safe") {
            output := mload(0x40)
            mstore(output, 128)
            let input := add(output, 160)
            mstore(0x40, input)
            calldatacopy(input, calldatasize(), 64)
            mcopy(add(input, 64), add(message, 32), mload(message))
            let suffix := add(add(input, 64), mload(message))
            mstore(suffix, shl(240, 128))
            mstore(add(suffix, 3), "BLS_SIG_BLS12381G1_XMD:SHA-256_S")
            mstore(add(suffix, 35), "SWU_RO_POP_\x2b")
            if iszero(staticcall(gas(), 0x02, input, add(mload(message), 111), 0, 32)) { revert(0, 0) }

            // Each block hashes 32 bytes, a counter and the domain tag, which is already in memory.
            input := sub(suffix, 30)
            let previous := 0
            for { let counter := 1 } lt(counter, 5) { counter := add(counter, 1) } {
                mstore(input, xor(mload(0), previous))
                mstore8(add(input, 32), counter)
                let target := add(output, shl(5, counter))
                if iszero(staticcall(gas(), 0x02, input, 77, target, 32)) { revert(0, 0) }
                previous := mload(target)
            }
        }
    }
}
