// Says what a cancellation keeps and loses, asks for confirmation, and cancels the job.
import { sendRequest } from "./api.js";
import { getDisplayedState, hasJobEnded } from "./components.js";
import { getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

const dialog = getElement("cancel-dialog");
const saveButton = getElement("confirm-cancel");
const discardButton = getElement("cancel-without-saving");

async function cancelJob(jobId, save) {
  saveButton.disabled = discardButton.disabled = true;
  try {
    await sendRequest("POST", `/v1/jobs/${jobId}/cancel?wait_seconds=0`, {
      body: { save },
      timeoutSeconds: 5,
    });
    dialog.close();
  } catch (error) {
    updateChildren(getElement("cancel-error"), `The cancellation is not confirmed: ${error.message}`);
  } finally {
    saveButton.disabled = discardButton.disabled = false;
  }
}

const countUnsavedSteps = (job) => job.step - (job.saved_step ?? 0);

function describeConsequences(job, canSave) {
  if (hasJobEnded(job)) return `The job has ended: ${job.reason || job.state}.`;
  const unsavedCount = countUnsavedSteps(job);
  if (job.step === 0) return "The job has computed no step yet.";
  if (unsavedCount === 0) return `Its current step, ${formatCount(job.step)}, is saved, so it can be resumed.`;
  const checkpoint =
    job.saved_step === null ? "It has no checkpoint" : `Step ${formatCount(job.saved_step)} is saved`;
  const loss = `${checkpoint}, so ${formatCount(unsavedCount)} computed steps would be lost`;
  if (canSave)
    return `The job can save its current step first, from which it can be resumed. ${loss} without saving, or if saving fails.`;
  return `The job is ${getDisplayedState(job)}, so it cannot save now. ${loss}, unless it continues in time.`;
}

// Called with each new progress, so the figures in an open dialog stay current.
export function renderCancelDialog(job) {
  const canSave = getDisplayedState(job) === "running";
  updateChildren(getElement("cancel-question"), `Cancel ${job.name || job.job_id}, owned by ${job.owner}?`);
  const isCancelling = job.pending_stop === "cancellation";
  const notice = isCancelling ? "A cancellation is under way. " : "";
  updateChildren(getElement("cancel-consequences"), notice + describeConsequences(job, canSave));
  updateChildren(saveButton, canSave ? "Save and cancel" : "Cancel job");
  updateChildren(getElement("close-dialog"), hasJobEnded(job) || isCancelling ? "Close" : "Keep the job");
  saveButton.hidden = hasJobEnded(job) || isCancelling;
  discardButton.hidden = hasJobEnded(job) || (!canSave && countUnsavedSteps(job) === 0);
  saveButton.onclick = () => cancelJob(job.job_id, true);
  discardButton.onclick = () => cancelJob(job.job_id, false);
}

export function openCancelDialog() {
  updateChildren(getElement("cancel-error"));
  dialog.showModal();
}

export function closeCancelDialog() {
  dialog.close();
}

getElement("close-dialog").addEventListener("click", closeCancelDialog);
