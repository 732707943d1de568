import { fetchProposals } from "./api.js";
import { getElement, setCell, setFailureNote, setText } from "./dom.js";
import { formatInteger } from "./format.js";
import { Resource } from "./resource.js";

/** @import { Proposal, ProposalList, Status } from "./api.js" */

const REFRESH_INTERVAL_MS = 2000;

/** @param {(string | false | undefined)[]} lines */
const joinLines = (lines) => lines.filter(Boolean).join("\n");

/** @param {HTMLTableRowElement} row @param {Proposal} proposal @param {ProposalList} list */
function renderProposal(row, proposal, list) {
  const { edits, approvers, proposers } = proposal;
  const omittedCount = proposal.edit_count - edits.length;
  const weight = `Weight ${formatInteger(proposal.approving_weight)} of ${formatInteger(list.total_weight)}`;
  setCell(row, 0, joinLines([...edits, omittedCount > 0 && `and ${formatInteger(omittedCount)} more`, `ID ${proposal.id}`]));
  setCell(row, 1, joinLines([proposal.state, proposal.note, `Expires in round ${formatInteger(proposal.expiry_round)}`]));
  const approvals = joinLines([
    proposal.state === "open" && `${weight}, needs ${formatInteger(list.quorum_weight)}`,
    approvers.length > 0 && `Approved by ${approvers.join(", ")}`,
    proposers.length > 0 && `Proposed by ${proposers.join(", ")}`,
  ]);
  setCell(row, 2, approvals);
}

/** The proposed committee changes that a validator knows. The card is hidden while there are none. */
export class ProposalPanel {
  /** @type {Resource<ProposalList>} */
  #list;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#list = new Resource(onChange);
  }

  /** @param {Status} status */
  update(status) {
    getElement("proposals", HTMLElement).hidden = !status.proposal_count;
    if (status.proposal_count) this.#list.refresh("", Math.floor(status.time_ms / REFRESH_INTERVAL_MS), fetchProposals);
    else this.#list.reset();

    const list = this.#list.value;
    const shownCount = list?.proposals.length ?? 0;
    const body = getElement("proposal-rows", HTMLTableSectionElement);
    while (body.rows.length > shownCount) body.deleteRow(-1);
    list?.proposals.forEach((proposal, index) => {
      renderProposal(body.rows[index] ?? body.insertRow(), proposal, list);
    });
    setText("proposal-detail", list ? `${shownCount} of ${formatInteger(list.proposal_count)}, as announced to this node` : "");
    setFailureNote("proposal-note", "The proposals", this.#list.problem);
  }
}
