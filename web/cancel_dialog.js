// Asks for confirmation and cancels a job.
import { sendRequest } from "./api.js";
import { getElement, updateChildren } from "./dom.js";

const dialog = getElement("cancel-dialog");
const confirmButton = getElement("confirm-cancel");

async function cancelJob(jobId) {
  confirmButton.disabled = true;
  try {
    await sendRequest("POST", `/v1/jobs/${jobId}/cancel`);
    dialog.close();
  } catch (error) {
    updateChildren(getElement("cancel-error"), `The cancellation is not confirmed: ${error.message}`);
  } finally {
    confirmButton.disabled = false;
  }
}

export function openCancelDialog(job) {
  updateChildren(getElement("cancel-question"), `Cancel ${job.name || job.job_id}, owned by ${job.owner}?`);
  updateChildren(getElement("cancel-error"));
  confirmButton.onclick = () => cancelJob(job.job_id);
  dialog.showModal();
}

export function closeCancelDialog() {
  dialog.close();
}

getElement("close-dialog").addEventListener("click", closeCancelDialog);
