// A job's saved epochs and rounds. Its owner forgets them when the job moves, so the page keeps what it has seen.
import { getSavedUnixMillis } from "./health.js";

const MAX_EPOCHS = 1_200;
const MAX_ROUNDS = 100;

export class JobHistory {
  #jobUuid = null;
  #epochs = new Map();
  #rounds = new Map();

  addStatus(job) {
    if (job.job_uuid !== this.#jobUuid) {
      this.#jobUuid = job.job_uuid;
      this.#epochs.clear();
      this.#rounds.clear();
    }
    for (const epoch of job.recent_epochs) this.#epochs.set(epoch.epoch, epoch);
    for (const round of job.recent_rounds) this.#rounds.set(`${round.round.term}/${round.round.number}`, round);
    removeOldest(this.#epochs, MAX_EPOCHS);
    removeOldest(this.#rounds, MAX_ROUNDS);
  }

  /** The epochs saved at or after `startMillis`, oldest first. */
  getEpochs(startMillis) {
    return [...this.#epochs.values()].filter((epoch) => getSavedUnixMillis(epoch) >= startMillis);
  }

  /** Oldest first. */
  getRounds() {
    return [...this.#rounds.values()];
  }
}

function removeOldest(map, maxSize) {
  for (const key of [...map.keys()].slice(0, -maxSize)) map.delete(key);
}
