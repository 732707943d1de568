// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @notice Makes several calls in one transaction, as a consumer or an arbitrageur does.
contract Batch {
    struct Call {
        address target;
        bytes data;
    }

    struct Outcome {
        bool success;
        bytes output;
    }

    function run(Call[] calldata calls) external returns (Outcome[] memory outcomes) {
        outcomes = new Outcome[](calls.length);
        for (uint256 index = 0; index < calls.length; ++index) {
            // solhint-disable-next-line avoid-low-level-calls
            (outcomes[index].success, outcomes[index].output) = calls[index].target.call(calls[index].data);
        }
    }
}

/// @notice The uptime feed of a sequencer.
contract UptimeFeed {
    int256 private answer;
    uint256 private startedAt;

    function setState(int256 newAnswer, uint256 newStartedAt) external {
        (answer, startedAt) = (newAnswer, newStartedAt);
    }

    function latestRoundData() external view returns (uint80, int256, uint256, uint256, uint80) {
        return (1, answer, startedAt, startedAt, 1);
    }
}
