// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Bls} from "./Bls.sol";
import {Calldata} from "./Calldata.sol";
import {Merkle} from "./Merkle.sol";

/// @notice Keeps a committee in the code of a linked list of tables, because code is cheaper to read than storage.
/// @dev table  = 0x00 committee_hash[32] u16(member count) u64(total weight) negated_key_sum[192]
///               u16(first index) next_table[20] key_root[32] u16(ID count) pair_root[32] record{0,120}
///      record = u64(weight) key[192]
/// A table's records start at the member `first index`. The first table of a committee has none. Each further table holds the
/// members before those of `next_table`, so the list is complete when `first index` is 0.
library Committees {
    using Calldata for bytes;

    uint256 private constant SUMMARY_SIZE = 204;
    uint256 private constant HASH_OFFSET = 1;
    uint256 private constant MEMBER_COUNT_OFFSET = 33;
    uint256 private constant TOTAL_WEIGHT_OFFSET = 35;
    uint256 private constant KEY_SUM_OFFSET = 43;
    uint256 private constant FIRST_INDEX_OFFSET = 235;
    uint256 private constant NEXT_TABLE_OFFSET = 237;
    uint256 private constant KEY_ROOT_OFFSET = 257;
    uint256 private constant ID_COUNT_OFFSET = 289;
    uint256 private constant PAIR_ROOT_OFFSET = 291;
    uint256 private constant PREFIX_SIZE = 323;
    uint256 private constant RECORD_SIZE = 200;
    /// @dev A full table stays below the 24,576 bytes of EIP-170.
    uint256 private constant RECORDS_PER_TABLE = 120;

    /// @notice The committee summary does not have the hash `expectedHash`.
    error WrongCommittee(bytes32 expectedHash);
    /// @notice The signers are not a bitmap over `memberCount` members.
    error InvalidSigners(uint256 memberCount);
    /// @notice The signers have at most two thirds of the weight.
    error NoQuorum(uint256 signerWeight, uint256 totalWeight);
    /// @notice The certificate lacks the keys of its non-signers, and storeKeys has not stored all keys.
    error KeysNotStored();
    /// @notice All keys of the committee are stored.
    error KeysAlreadyStored();
    /// @notice The creation of a table has failed, usually for lack of gas.
    error TableCreationFailed();

    /// @notice Returns a table without records, for `committee`: a summary with `committeeHash`, and the y of its negated key sum.
    function createTable(bytes32 committeeHash, bytes memory committee) internal returns (address) {
        if (
            committee.length != SUMMARY_SIZE + 96
                || keccak256(abi.encodePacked("\x00\x18pico-oracle/v2/committee", slice(committee, 0, SUMMARY_SIZE))) != committeeHash
        ) revert WrongCommittee(committeeHash);

        bytes memory keySum = bytes.concat(slice(committee, 10, 96), slice(committee, SUMMARY_SIZE, 96));
        Bls.decompressKey(getAddress(keySum), true);
        Bls.addKey(Bls.newSum(), getAddress(keySum));
        (bytes2 memberCount, bytes8 totalWeight) = (bytes2(committee), bytes8(slice(committee, 2, 8)));
        bytes memory roots = slice(committee, 106, PREFIX_SIZE - KEY_ROOT_OFFSET);
        return deployCode(abi.encodePacked(hex"00", committeeHash, memberCount, totalWeight, keySum, memberCount, address(0), roots));
    }

    /// @notice Returns a table that extends `table` by the last members that it lacks. `keys` are theirs, as in verifyKeys.
    function extendTable(address table, bytes calldata keys) internal returns (address) {
        uint256 endIndex = countMissingKeys(table);
        if (endIndex == 0) revert KeysAlreadyStored();
        uint256 firstIndex = (endIndex - 1) / RECORDS_PER_TABLE * RECORDS_PER_TABLE;
        uint256[] memory indexes = new uint256[](endIndex - firstIndex);
        for (uint256 offset = 0; offset < indexes.length; ++offset) {
            indexes[offset] = firstIndex + offset;
        }
        (bytes memory records,) = verifyKeys(table, indexes, keys, Bls.newSum());
        return deployCode(
            abi.encodePacked(
                readCode(table, 0, FIRST_INDEX_OFFSET),
                uint16(firstIndex),
                table,
                readCode(table, KEY_ROOT_OFFSET, PREFIX_SIZE - KEY_ROOT_OFFSET),
                records
            )
        );
    }

    /// @notice Returns the negated aggregate key of a quorum, as a sum of Bls. It costs one addition per non-signer.
    /// @dev `signers` is a bitmap, followed by the keys of the non-signers as in verifyKeys, or by nothing if those are stored.
    function aggregateKeys(address table, bytes calldata signers) internal view returns (uint256 sum) {
        unchecked {
            uint256 memberCount = countMembers(table);
            uint256[] memory indexes = listNonSigners(signers, memberCount);
            bytes calldata keys = signers[(memberCount + 7) / 8:];
            sum = Bls.newSum();
            Bls.setKey(sum, getAddress(readCode(table, KEY_SUM_OFFSET, 192)));

            uint256 absentWeight;
            if (keys.length != 0) (, absentWeight) = verifyKeys(table, indexes, keys, sum);
            else if (indexes.length != 0) absentWeight = addStoredKeys(table, indexes, sum);
            uint256 totalWeight = readField(table, TOTAL_WEIGHT_OFFSET, 8);
            if (3 * absentWeight >= totalWeight) revert NoQuorum(totalWeight - absentWeight, totalWeight);
        }
    }

    /// @notice Returns the hash of the committee.
    function getHash(address table) internal view returns (bytes32) {
        return bytes32(readField(table, HASH_OFFSET, 32));
    }

    function countMembers(address table) internal view returns (uint256) {
        return readField(table, MEMBER_COUNT_OFFSET, 2);
    }

    /// @notice Returns the number of members whose keys are not stored. They are the committee's first ones.
    function countMissingKeys(address table) internal view returns (uint256) {
        return readField(table, FIRST_INDEX_OFFSET, 2);
    }

    /// @notice Reverts unless `path` proves that the committee gives `pair` the ID `pairId`.
    function verifyPair(address table, string calldata pair, uint256 pairId, bytes calldata path) internal view {
        if (pairId > type(uint16).max) revert Merkle.InvalidProof();
        bytes memory entry = abi.encodePacked(uint16(pairId), keccak256(bytes(pair)));
        bytes32 root = Merkle.computeRoot(entry, readField(table, ID_COUNT_OFFSET, 2), path);
        if (root != bytes32(readField(table, PAIR_ROOT_OFFSET, 32))) revert Merkle.InvalidProof();
    }

    /// @notice Returns the indexes, in increasing order, that the bitmap at the start of `signers` lacks.
    function listNonSigners(bytes calldata signers, uint256 memberCount) private pure returns (uint256[] memory indexes) {
        unchecked {
            uint256 byteCount = (memberCount + 7) / 8;
            if (signers.length < byteCount || signers.readUint(byteCount - 1, 1) >> (memberCount - 8 * (byteCount - 1)) != 0) {
                revert InvalidSigners(memberCount);
            }
        }
        assembly ("memory-safe") {
            indexes := mload(0x40)
            let last := indexes
            for { let wordBase := 0 } lt(wordBase, memberCount) { wordBase := add(wordBase, 256) } {
                let word := not(calldataload(add(signers.offset, shr(3, wordBase))))
                // The bytes after the bitmap are cleared, so that the loop ends at the last non-signer.
                word := and(word, not(shr(and(add(sub(memberCount, wordBase), 7), not(7)), not(0))))
                for { let base := wordBase } word { base := add(base, 8) } {
                    for {} iszero(shr(232, word)) { base := add(base, 24) } { word := shl(24, word) }
                    for { let bits := byte(0, word) } bits { bits := and(bits, sub(bits, 1)) } {
                        // 2^i mod 11 is distinct for i from 0 to 7, so the constant maps the lowest set bit to i.
                        let index := add(base, byte(mod(and(bits, sub(0, bits)), 11), hex"0000010002040007030605"))
                        if iszero(lt(index, memberCount)) { break }
                        last := add(last, 32)
                        mstore(last, index)
                    }
                    word := shl(8, word)
                }
            }
            mstore(indexes, shr(5, sub(last, indexes)))
            mstore(0x40, add(last, 32))
        }
    }

    /// @notice Adds the stored keys of the members at the increasing `indexes` to `sum`, and returns their weight.
    function addStoredKeys(address table, uint256[] memory indexes, uint256 sum) private view returns (uint256 weight) {
        if (countMissingKeys(table) != 0) revert KeysNotStored();
        unchecked {
            uint256 record = getAddress(new bytes(RECORD_SIZE));
            uint256 firstIndex = 0;
            for (uint256 offset = 0; offset < indexes.length; ++offset) {
                uint256 index = indexes[offset];
                for (; index >= firstIndex + RECORDS_PER_TABLE; firstIndex += RECORDS_PER_TABLE) {
                    table = address(uint160(readField(table, NEXT_TABLE_OFFSET, 20)));
                }
                assembly ("memory-safe") {
                    extcodecopy(table, record, add(PREFIX_SIZE, mul(sub(index, firstIndex), RECORD_SIZE)), RECORD_SIZE)
                    weight := add(weight, shr(192, mload(record)))
                }
                Bls.addKey(sum, record + 8);
            }
        }
    }

    /// @notice Adds the keys of the members at the increasing `indexes` to `sum`, and returns their records and their weight.
    /// @dev `keys` is u64(weight) bls_public_key[96] y[96] for each of them, followed by their multiproof in the key tree.
    function verifyKeys(address table, uint256[] memory indexes, bytes calldata keys, uint256 sum)
        private
        view
        returns (bytes memory records, uint256 weight)
    {
        unchecked {
            records = new bytes(RECORD_SIZE * indexes.length);
            if (keys.length < records.length) revert Merkle.InvalidProof();
            bytes memory entries = new bytes(Merkle.ENTRY_SIZE * indexes.length);
            for (uint256 offset = 0; offset < indexes.length; ++offset) {
                uint256 record = getAddress(records) + RECORD_SIZE * offset;
                uint256 entry = getAddress(entries) + Merkle.ENTRY_SIZE * offset;
                uint256 index = indexes[offset];
                assembly ("memory-safe") {
                    calldatacopy(record, keys.offset, RECORD_SIZE)
                    mstore(entry, shl(240, index))
                    mstore(add(entry, 2), keccak256(record, 104))
                }
                weight += keys.readUint(0, 8);
                Bls.decompressKey(record + 8, false);
                Bls.addKey(sum, record + 8);
                keys = keys[RECORD_SIZE:];
            }
            bytes32 root = Merkle.computeRoot(entries, countMembers(table), keys);
            if (root != bytes32(readField(table, KEY_ROOT_OFFSET, 32))) revert Merkle.InvalidProof();
        }
    }

    function deployCode(bytes memory code) private returns (address table) {
        // These 10 bytes of init code return the bytes that follow them.
        bytes memory initCode = abi.encodePacked(hex"61", uint16(code.length), hex"80600a5f395ff3", code);
        assembly ("memory-safe") {
            table := create(0, add(initCode, 32), mload(initCode))
        }
        if (table == address(0)) revert TableCreationFailed();
    }

    function readField(address table, uint256 offset, uint256 size) private view returns (uint256 value) {
        assembly ("memory-safe") {
            extcodecopy(table, 0, offset, 32)
            value := shr(sub(256, shl(3, size)), mload(0))
        }
    }

    function readCode(address table, uint256 offset, uint256 size) private view returns (bytes memory code) {
        code = new bytes(size);
        assembly ("memory-safe") {
            extcodecopy(table, add(code, 32), offset, size)
        }
    }

    /// @dev The range must lie within `data`.
    function slice(bytes memory data, uint256 offset, uint256 size) private pure returns (bytes memory part) {
        part = new bytes(size);
        assembly ("memory-safe") {
            mcopy(add(part, 32), add(add(data, 32), offset), size)
        }
    }

    /// @notice Returns the memory address of the first byte of `data`.
    function getAddress(bytes memory data) private pure returns (uint256 pointer) {
        assembly ("memory-safe") {
            pointer := add(data, 32)
        }
    }
}
