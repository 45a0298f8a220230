#!/usr/bin/env bash
#SBATCH --job-name=halograph
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --time=24:00:00
#SBATCH --signal=B:USR1@600
#SBATCH --requeue
#SBATCH --open-mode=append
#
# Usage: sbatch train.sbatch DATASET WORK_DIRECTORY [job flags]
#
# Starts a cluster inside the allocation and trains with one worker per node. Both directories must be on a
# file system that all nodes share. The results go to WORK_DIRECTORY/run. Every checkpoint is archived in
# WORK_DIRECTORY. Ten minutes before the time limit, the script saves one more and requeues itself.
set -euo pipefail
shopt -s extglob nullglob

# Must be less than the time in --signal.
save_timeout_seconds=480

is_ending=false
trap 'is_ending=true' USR1

dataset=$(realpath "$1")
mkdir -p "$2"
work_directory=$(realpath "$2")
shift 2

allocation="$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
cluster_directory="$work_directory/cluster-$allocation"
state_directory="${TMPDIR:-/tmp}/halograph-$allocation"
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
coordinator_count=$((${#hosts[@]} >= 3 ? 3 : 1))
export HALOGRAPH_CLUSTER="$cluster_directory/cluster.json"

# Sets latest_archive to the archive with the newest complete checkpoint, if there is one, and deletes all
# else that earlier allocations left.
prune_archives() {
  local manifest latest_manifest='' directory
  for manifest in "$work_directory"/archive-+([0-9])-+([0-9])/job-*/step-*/manifest.*.piece; do
    if [[ -z "$latest_manifest" || "$manifest" -nt "$latest_manifest" ]]; then
      latest_manifest=$manifest
    fi
  done
  latest_archive=${latest_manifest%/job-*}
  for directory in "$work_directory"/@(archive|cluster)-+([0-9])-+([0-9]); do
    if [[ "$directory" != "$latest_archive" && "$directory" != *"-$allocation" ]]; then
      rm -rf "$directory"
    fi
  done
}

# With --no-kill, Slurm keeps the allocation when this script's node $1 fails, although nothing would export
# the results. Another node runs this function.
# shellcheck disable=SC2317
requeue_after_node_failure() {
  local node_list names
  while sleep 20; do
    if node_list=$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%N) &&
      names=$(scontrol show hostnames "$node_list") && ! grep -qxF "$1" <<<"$names"; then
      scontrol requeue "$SLURM_JOB_ID"
    fi
  done
}

start_cluster() {
  halograph cluster init --directory "$cluster_directory" --dataset-root "$dataset" \
    --dataset-root "$work_directory" --coordinator "${hosts[@]:0:coordinator_count}" >/dev/null
  # The loss of one process or node must not end the others.
  local srun=(srun --overlap --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0) index
  for ((index = 0; index < coordinator_count; index++)); do
    "${srun[@]}" --nodes=1 --ntasks=1 --nodelist="${hosts[index]}" halograph coordinator \
      --name "coordinator-$index" --cluster "$HALOGRAPH_CLUSTER" --directory "$state_directory/coordinator" &
  done
  "${srun[@]}" --ntasks="${#hosts[@]}" --ntasks-per-node=1 halograph worker \
    --cluster "$HALOGRAPH_CLUSTER" --directory "$state_directory/worker" &
  "${srun[@]}" --nodes=1 --ntasks=1 --nodelist="${hosts[-1]}" \
    bash -c "$(declare -f requeue_after_node_failure); requeue_after_node_failure ${hosts[0]}" &
  # A client gives up within seconds while no coordinator listens yet.
  for ((index = 0; index < 100; index++)); do
    if halograph workers --retry-timeout 3 &>/dev/null; then
      break
    fi
  done
}

prune_archives
job_flags=()
if [[ -n "$latest_archive" ]]; then
  # The archive replaces the state from which the first allocation started.
  job_flags=(--resume-from "$latest_archive")
  while (($# > 0)); do
    case "$1" in
      --initial-weights | --resume-from) shift ;;
      --initial-weights=* | --resume-from=*) ;;
      *) job_flags+=("$1") ;;
    esac
    shift
  done
fi

start_cluster
job_id=$(halograph submit "$dataset" --workers "${#hosts[@]}" \
  --archive-directory "$work_directory/archive-$allocation" "${job_flags[@]}" "$@")

# In the background, because the signal interrupts only the shell's `wait`.
{ halograph wait "$job_id" && halograph export "$job_id" --output "$work_directory/run" --overwrite; } &
exit_status=1
if ! $is_ending; then
  wait $! && exit_status=0 || exit_status=$?
fi

if $is_ending && ((exit_status != 0)); then
  timeout "$save_timeout_seconds" halograph checkpoint "$job_id" ||
    echo "The last steps are not saved, so the next allocation repeats them." >&2
  scontrol requeue "$SLURM_JOB_ID"
  exit
fi
prune_archives
exit "$exit_status"
