// Package protocol groups the pure protocol, which has no goroutine, socket, file or clock of its own.
//
// The safety packages decide what may be signed or accepted: signing, consensus, pool, absence, restart and
// blocksync/verification. They import no clock and no policy, and `oracle-sim mutate` checks their tests.
// The policy packages decide when, and to whom it goes: round, pacemaker, restart/policy, broadcast, peers and blocksync.
// Package replica joins them, and its Machine is all that a driver sees. Package scenarios has the scripted tests of the whole.
//
// # A step
//
// Replica.Receive only records a message: Replica.route finds its height, and height.receive passes it to
// broadcast.Exchange, pacemaker.Pacemaker or consensus.Instance. Replica.Advance then runs Replica.advanceHeights,
// and returns an Output, whose binding log records the driver syncs before it sends the messages.
//
// # A round
//
// At the seal height:
//
//  1. Replica.advancePacer ticks, and round.Pacer.Advance detects the tick quorum.
//  2. Replica.sampleAndCommit samples the prices. signing.Height.Commit signs and logs the commit.
//  3. Replica.freezeOrRepairEntries asks round.Collector, and signing.Height.Freeze logs the set of commits.
//  4. height.advanceVoting runs pacemaker.Pacemaker.Advance, which calls consensus.Instance.Notarize for the frozen
//     block. Each own vote passes signing's recorder.RecordVote, height.SendVote and broadcast.Router.SendVote.
//  5. consensus.Instance.Advance turns a quorum of votes into a notarization and casts finalize. The next quorum decides.
//     If the sets differ, the pacemaker calls Nullify, and Notarize for their union. After that each view has a leader.
//  6. height.sendReveal sends the report from signing.Height.GetReveal. That needs the finalization, or a quorum of the
//     votes that signing.Height.Close casts in step 4 for a set that lacks only absent members.
//  7. Replica.advanceSlot calls Replica.enterPriceHeight.
//
// At the price height, steps 3 to 5 repeat with reveals. A block that counts every sealed member needs no finalize vote.
// Replica.advanceSlot then calls Replica.publish, which outputs the round, and Replica.enterSealHeight, which resets the log.
//
// At short periods, Replica.openSlot starts the next round once a quorum has committed. signing.State.CanOpenSlot has that rule.
package protocol
