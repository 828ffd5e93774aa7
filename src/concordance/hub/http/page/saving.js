// One answer's confirmation, as a state machine. It knows nothing of the form.
//
// Two things are kept apart: how the clinician's last write ended, and what the hubs hold. The
// second only ever comes from a hub. Writes go one at a time, and after any that fails, the hubs
// are asked again, since an earlier one or a copy whose reply was lost may stand.
//
//   phase     means                                 leaves by
//   idle      nothing was written from this page    write
//   writing   some write has no reply yet           the last one's reply
//   done      the last write is saved               write
//   refused   the last write can take no effect     write
//   doubtful  the last write may yet take effect    write

const SURE_REFUSALS = ["invalid_request", "forbidden", "not_found", "conflict", "too_large"];
const STORED = "unfinished";

const START = {
  phase: "idle",
  writes: 0, // that have no reply yet
  last: null, // the last write to get one: `isErasure` and `reply`
  held: null, // a hub's reply to a read, which may be a refusal. Null: not known.
  mayChange: false, // a doubtful write has not been outdone by a saved one
};

const isSure = ({ code }) => SURE_REFUSALS.includes(code);

function next(state, { kind, isErasure, reply }) {
  if (kind === "sent") return { ...state, phase: "writing", writes: state.writes + 1, held: null };
  if (kind === "read") return { ...state, held: reply };
  const writes = state.writes - 1;
  const ending = !reply.code ? "done" : isSure(reply) ? "refused" : "doubtful";
  return {
    phase: writes ? "writing" : ending,
    writes,
    last: { isErasure, reply },
    held: writes || reply.code ? null : isErasure ? { erased: true } : reply,
    mayChange: { done: false, refused: state.mayChange, doubtful: true }[ending],
  };
}

// The form holds a corrected question as its findings, in JSON, so that it can be kept like any other.
export const asText = (asked) => (Array.isArray(asked) ? JSON.stringify(asked) : asked);

function asAsked(question) {
  try {
    if (question.startsWith('[{"')) return { findings: JSON.parse(question) };
  } catch {
    // It is text after all.
  }
  return { question };
}

export class Confirmation {
  state = START;
  fields = []; // what the form last sent, after the id
  #queue = Promise.resolve();
  #reading = null; // any event outdates it
  #onChange;
  #onUnauthorized;

  constructor(id, onChange, onUnauthorized) {
    this.id = id;
    this.#onChange = onChange;
    this.#onUnauthorized = onUnauthorized;
  }

  // Whether a later read could tell more.
  get isUnsure() {
    const { held, mayChange } = this.state;
    return mayChange || Boolean(held?.code && !isSure(held));
  }

  // With no `fields` it erases.
  write(hubs, fields) {
    const [question, answer] = (this.fields = fields ?? []);
    const send = () =>
      fields ? hubs.confirm({ answer_id: this.id, ...asAsked(question), answer }) : hubs.erase(this.id);
    unfinished.add(this.id);
    this.#step({ kind: "sent" });
    return (this.#queue = this.#queue.then(send).then((reply) => {
      if (!reply.code && this.state.writes === 1) unfinished.delete(this.id);
      this.#step({ kind: "replied", isErasure: !fields, reply });
      if (reply.code === "unauthorized") this.#onUnauthorized(reply, hubs);
      if (reply.code) this.read(hubs);
    }));
  }

  async read(hubs) {
    if (this.state.writes || this.#reading) return;
    const mine = (this.#reading = hubs.held(this.id));
    const reply = await mine;
    if (this.#reading === mine) this.#step({ kind: "read", reply });
    if (reply.code === "unauthorized") this.#onUnauthorized(reply, hubs);
  }

  #step(event) {
    this.#reading = null;
    this.state = next(this.state, event);
    this.#onChange();
  }
}

// The answers whose last write is not known to be saved. Only their ids outlast a reload.
export const unfinished = {
  ids: () => JSON.parse(sessionStorage.getItem(STORED)) ?? [],
  add: (id) => store([...new Set([...unfinished.ids(), id])]),
  delete: (id) => store(unfinished.ids().filter((each) => each !== id)),
};

const store = (ids) => sessionStorage.setItem(STORED, JSON.stringify(ids));
