// The compact results of a stream. docs/reference/api.md specifies the coding.
import { createView } from "@noble/hashes/utils.js";
import { Inflate } from "fflate";
import { type Signal, yieldToEventLoop } from "../util/cancellation.js";
import { UnverifiableError } from "../util/errors.js";
import { MAX_COMMITTEE_PAIR_COUNT } from "./schema.js";

/** The length of a result's canonical encoding. */
export const RESULT_LENGTH = 24;
export const PRICED_STATUS = 128;
/** The offsets of the fields in that encoding, in the order of their columns. */
export const OFFSETS = { estimate: 0, low: 8, high: 12, lower: 4, upper: 5, age: 6, status: 7, detail: 16 };
const PREFIX_LENGTH = 4;
const MAX_COLUMN_LENGTH = 28;
const MAX_NUMBER_LENGTH = 5;
/** DEFLATE expands one slice to about 1 MiB at most. */
const SLICE_LENGTH = 1024;

const createLengthError = () => new UnverifiableError("the columns of the compact results are too short or too long");

async function inflateColumns(compressed: Uint8Array, maxLength: number, signal: Signal): Promise<Uint8Array> {
  if (compressed.length > SLICE_LENGTH + maxLength) throw createLengthError();
  const columns = new Uint8Array(maxLength);
  let length = 0;
  const inflater = new Inflate((part) => {
    // It throws RangeError beyond maxLength.
    columns.set(part, length);
    length += part.length;
  });
  for (let start = 0; start < compressed.length; start += SLICE_LENGTH) {
    await yieldToEventLoop(signal);
    try {
      inflater.push(compressed.subarray(start, start + SLICE_LENGTH), start + SLICE_LENGTH >= compressed.length);
    } catch (cause) {
      throw new UnverifiableError(`compact results are not DEFLATE data of at most ${maxLength} bytes`, { cause });
    }
  }
  return columns.subarray(0, length);
}

class ColumnReader {
  offset = 0;

  constructor(private readonly columns: Uint8Array) {}

  readByte(): number {
    const value = this.columns[this.offset++];
    if (value === undefined) throw createLengthError();
    return value;
  }

  /** Returns a number that is exact modulo 2^32. */
  readNumber(): number {
    for (let code = 0, index = 0; index < MAX_NUMBER_LENGTH; index++) {
      const byte = this.readByte();
      code += (byte & 0x7f) * 2 ** (7 * index);
      if (byte >= 0x80) continue;
      const zigzag = Math.floor(code / 4) >>> 0;
      return ((zigzag >>> 1) ^ -(zigzag & 1)) * 10 ** (code % 4);
    }
    throw createLengthError();
  }
}

/** Reads the field at `fieldOffset` into the cell at `cellOffset`. A DataView stores each value modulo its range. */
function readField(reader: ColumnReader, cells: DataView, cellOffset: number, fieldOffset: number): void {
  const offset = cellOffset + fieldOffset;
  if (fieldOffset === OFFSETS.estimate) cells.setUint32(offset, cells.getUint32(offset) + reader.readNumber());
  else if (fieldOffset === OFFSETS.low || fieldOffset === OFFSETS.high) cells.setUint32(offset, reader.readNumber());
  else if (fieldOffset === OFFSETS.lower || fieldOffset === OFFSETS.upper)
    cells.setUint8(offset, cells.getUint8(offset) + reader.readByte());
  else
    for (let index = 0; index < (fieldOffset === OFFSETS.detail ? 8 : 1); index++)
      cells.setUint8(offset + index, reader.readByte());
}

/** Returns the canonical encodings of `cells`, which hold the distances from the firm price in place of low and high. */
function convertCells(cells: Uint8Array): Uint8Array {
  const results = cells.slice();
  const view = createView(results);
  for (let offset = 0; offset < results.length; offset += RESULT_LENGTH) {
    const price = view.getUint8(offset + OFFSETS.status) === PRICED_STATUS ? view.getUint32(offset + OFFSETS.estimate) : 0;
    view.setUint32(offset + OFFSETS.low, price - view.getUint32(offset + OFFSETS.low));
    view.setUint32(offset + OFFSETS.high, price + view.getUint32(offset + OFFSETS.high));
  }
  return results;
}

/** Decodes the compact results of one connection, in order. It is unusable after an error. */
export class CompactDecoder {
  #cells = new Uint8Array();

  /** Returns the unverified canonical encodings of all results. It keeps at most 28 inflated bytes per result. */
  async decodeResults(data: Uint8Array, signal: Signal): Promise<Uint8Array> {
    if (data.length < PREFIX_LENGTH) throw createLengthError();
    const prefix = createView(data);
    const [baseFlag, count, ageStep] = [prefix.getUint8(0), prefix.getUint16(1), prefix.getUint8(3)];
    const baseCount = this.#cells.length / RESULT_LENGTH;
    if (baseFlag > 1 || count === 0 || count > MAX_COMMITTEE_PAIR_COUNT || (baseFlag === 1 && baseCount !== count))
      throw new UnverifiableError(`compact results have base flag ${baseFlag} and count ${count} after ${baseCount} results`);
    const columns = await inflateColumns(data.subarray(PREFIX_LENGTH), count * MAX_COLUMN_LENGTH, signal);

    if (baseFlag === 0) this.#cells = new Uint8Array(count * RESULT_LENGTH);
    const cells = createView(this.#cells);
    for (let offset = OFFSETS.age; offset < cells.byteLength; offset += RESULT_LENGTH)
      cells.setUint8(offset, cells.getUint8(offset) + ageStep);
    const reader = new ColumnReader(columns.subarray(count));
    for (const [field, fieldOffset] of Object.values(OFFSETS).entries())
      for (let index = 0; index < count; index++)
        if (((columns[index] ?? 0) >> field) & 1) readField(reader, cells, index * RESULT_LENGTH, fieldOffset);
    if (count + reader.offset !== columns.length) throw createLengthError();
    return convertCells(this.#cells);
  }
}
