// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Bls} from "./Bls.sol";
import {Calldata} from "./Calldata.sol";
import {Committees} from "./Committees.sol";
import {Merkle} from "./Merkle.sol";

/// @notice The fields of a header that the verifier reads.
struct Header {
    bytes32 hash;
    uint256 round;
    uint256 timestampMs;
    uint256 previousTimestampMs;
    bytes32 resultsRoot;
    bool countsAllSealed;
    bool isHandover;
    // These come from the body or from a certificate.
    uint256 incarnation;
    uint256 height;
    // These come from the body.
    bool hasBody;
    uint256 previousRound;
    bytes32 previousHash;
    bytes32 committeeHash;
    bytes32 nextCommitteeHash;
    bytes32 historyRoot;
}

/// @notice Decodes headers of format 2, and verifies their certificates.
/// @dev summary     = u64(round) i64(timestamp_ms) i64(previous_timestamp_ms) u8(flags) results_root[32] body_hash[32]
///      body        = the header's encoding
///      certificate = u64(incarnation) u64(height) u8(kind) u32(view) uncompressed_signature[96] signers
/// The certificate's first four fields are those of the vote message, except that the kind can be 4 (restart).
library Headers {
    using Calldata for bytes;

    uint256 internal constant SUMMARY_SIZE = 89;
    uint256 private constant MIN_BODY_SIZE = 320;
    uint256 private constant VOTE_SIZE = 21;
    uint256 private constant SIGNERS_OFFSET = VOTE_SIZE + 96;
    uint256 private constant NOTARIZE = 1;
    uint256 private constant FINALIZE = 3;
    uint256 private constant RESTART = 4;

    /// @notice A header or certificate is truncated, a body does not belong to its summary, or an incarnation exceeds its round.
    error InvalidHeader();
    /// @notice A certificate of this kind and view does not prove the header final.
    error NotFinal(uint256 kind, uint256 viewNumber);

    /// @notice Decodes a summary, which a body may follow. The result is authentic only once its hash is.
    function decode(bytes calldata data) internal pure returns (Header memory header) {
        if (data.length < SUMMARY_SIZE) revert InvalidHeader();
        header.hash = keccak256(abi.encodePacked("\x00\x15pico-oracle/v2/header", data[:SUMMARY_SIZE]));
        header.round = data.readUint(0, 8);
        header.timestampMs = data.readUint(8, 8);
        header.previousTimestampMs = data.readUint(16, 8);
        header.countsAllSealed = data.readUint(24, 1) & 1 != 0;
        header.isHandover = data.readUint(24, 1) & 2 != 0;
        header.resultsRoot = data.readWord(25);
        if (data.length == SUMMARY_SIZE) return header;

        bytes calldata body = data[SUMMARY_SIZE:];
        if (body.length < MIN_BODY_SIZE || sha256(abi.encodePacked("\x00\x15pico-oracle/v2/header", body)) != data.readWord(57)) {
            revert InvalidHeader();
        }
        header.hasBody = true;
        header.height = body.readUint(34, 8);
        header.previousRound = body.readUint(50, 8);
        header.previousHash = body.readWord(58);
        header.committeeHash = body.readWord(98);
        header.nextCommitteeHash = body.readWord(130);
        header.incarnation = body.readUint(body.length - 48, 8);
        header.historyRoot = body.readWord(body.length - 32);
    }

    /// @notice Decodes a summary and its body.
    function decodeWithBody(bytes calldata data) internal pure returns (Header memory header) {
        header = decode(data);
        if (!header.hasBody) revert InvalidHeader();
    }

    /// @notice Reverts unless `certificate` proves `header` final under the committee in `table`. Sets its incarnation and height.
    function verifyFinal(Header memory header, bytes calldata certificate, bytes32 networkId, address table) internal view {
        (uint256 kind, uint256 viewNumber) = readKindAndView(certificate);
        if (kind != FINALIZE && !(kind == NOTARIZE && viewNumber == 0 && header.countsAllSealed)) revert NotFinal(kind, viewNumber);
        verifyVote(abi.encodePacked(certificate[:VOTE_SIZE], header.hash), certificate, networkId, table);
        header.incarnation = certificate.readUint(0, 8);
        header.height = certificate.readUint(8, 8);
    }

    /// @notice Like verifyFinal for a header with its body, but also accepts a restart whose base is a handover.
    /// @dev A restart proves that the chain continues from its base, and none of the base's results.
    /// @return restart The round of that restart, or 0.
    function verifyLink(Header memory header, bytes calldata certificate, bytes32 networkId, address table)
        internal
        view
        returns (uint256 restart)
    {
        (uint256 kind, uint256 viewNumber) = readKindAndView(certificate);
        if (kind != RESTART || !header.isHandover) {
            verifyFinal(header, certificate, networkId, table);
            return 0;
        }
        restart = certificate.readUint(0, 8);
        if (restart <= header.round || certificate.readUint(8, 8) != 0) revert InvalidHeader();
        bytes32 blockHash = sha256(abi.encodePacked("\x00\x16pico-oracle/v2/restart", header.hash));
        verifyVote(abi.encodePacked(certificate[:16], uint8(FINALIZE), uint32(viewNumber), blockHash), certificate, networkId, table);
    }

    /// @notice Returns a verified certificate of the committee in `table` up to the end of its bitmap.
    function removeKeys(bytes calldata certificate, address table) internal view returns (bytes calldata) {
        unchecked {
            return certificate[:SIGNERS_OFFSET + (Committees.countMembers(table) + 7) / 8];
        }
    }

    /// @notice Returns the leaf that `proof`, a leaf and its path, places at the height of `earlier` in the history of `later`.
    function verifyHistoryLeaf(Header memory later, Header memory earlier, bytes calldata proof) internal pure returns (bytes32 leaf) {
        if (!later.hasBody || proof.length < 32 || earlier.height < 2) revert Merkle.InvalidProof();
        leaf = proof.readWord(0);
        if (Merkle.computeHistoryRoot(leaf, earlier.height / 2 - 1, later.height / 2 - 1, proof[32:]) != later.historyRoot) {
            revert Merkle.InvalidProof();
        }
    }

    /// @notice Reports whether `leaf` is one of the two history leaves of `header`: the ordinary one, or that of a restart's base.
    function hasLeaf(Header memory header, bytes32 leaf) internal pure returns (bool) {
        return leaf == hashOrdinaryLeaf(header) || leaf == sha256(abi.encodePacked(hex"00", header.hash, hex"01"));
    }

    function hashOrdinaryLeaf(Header memory header) internal pure returns (bytes32) {
        return sha256(abi.encodePacked(hex"00", header.hash));
    }

    /// @notice Reports whether two final headers, with `earlier.round <= later.round`, prove a fork.
    /// @dev `proof` is empty, or as in verifyHistoryLeaf. A restart between the two rounds explains a difference without a fork.
    function isFork(Header memory earlier, Header memory later, bool haveSameCommittee, bytes calldata proof)
        internal
        pure
        returns (bool)
    {
        if (earlier.round == later.round) return earlier.hash != later.hash;
        if (earlier.isHandover && haveSameCommittee) return true;
        if (later.incarnation > earlier.round) return false;
        if (earlier.incarnation > later.incarnation || earlier.height >= later.height) return true;
        if (!later.hasBody) return false;
        if (later.height == earlier.height + 2) return later.previousHash != earlier.hash || later.previousRound != earlier.round;
        if (later.previousRound <= earlier.round) return true;
        return proof.length != 0 && !hasLeaf(earlier, verifyHistoryLeaf(later, earlier, proof));
    }

    function readKindAndView(bytes calldata certificate) private pure returns (uint256 kind, uint256 viewNumber) {
        if (certificate.length < SIGNERS_OFFSET) revert InvalidHeader();
        return (certificate.readUint(16, 1), certificate.readUint(17, 4));
    }

    /// @dev `vote` is the vote message from the incarnation on.
    function verifyVote(bytes memory vote, bytes calldata certificate, bytes32 networkId, address table) private view {
        Bls.verifySignature(
            abi.encodePacked("\x00\x13pico-oracle/v2/vote", networkId, Committees.getHash(table), vote),
            certificate[VOTE_SIZE:SIGNERS_OFFSET],
            Committees.aggregateKeys(table, certificate[SIGNERS_OFFSET:])
        );
    }
}
