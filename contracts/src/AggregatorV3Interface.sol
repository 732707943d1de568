// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.4;

/// @notice The ABI through which lending protocols read a price feed, and the uptime feed of a rollup's sequencer.
interface AggregatorV3Interface {
    function decimals() external view returns (uint8);
    function description() external view returns (string memory);
    function version() external view returns (uint256);
    function getRoundData(uint80 id) external view returns (uint80, int256, uint256, uint256, uint80);
    function latestRoundData()
        external
        view
        returns (uint80 roundId, int256 answer, uint256 startedAt, uint256 updatedAt, uint80 answeredInRound);
}
