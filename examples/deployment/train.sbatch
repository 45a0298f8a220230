#!/usr/bin/env bash
#SBATCH --job-name=halograph
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --time=24:00:00
#SBATCH --signal=B:USR1@300
#SBATCH --requeue
#
# Usage: sbatch train.sbatch DATASET WORK_DIRECTORY [job flags]
#
# Starts a cluster inside the allocation and trains with one worker per node. Both directories must be on a
# file system that all nodes share. The results go to WORK_DIRECTORY/run. Five minutes before the time limit,
# the script exports a checkpoint and requeues itself; the next allocation continues from that checkpoint.
set -euo pipefail

dataset=$(realpath "$1")
mkdir -p "$2"
work_directory=$(realpath "$2")
shift 2

allocation="$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
cluster_directory="$work_directory/cluster-$allocation"
state_directory="${TMPDIR:-/tmp}/halograph-$allocation"
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
coordinator_count=$((${#hosts[@]} >= 3 ? 3 : 1))

halograph cluster init --directory "$cluster_directory" --dataset-root "$dataset" \
  --dataset-root "$work_directory" --coordinator "${hosts[@]:0:coordinator_count}" >/dev/null
export HALOGRAPH_CLUSTER="$cluster_directory/cluster.json"

step_pids=()
trap 'kill "${step_pids[@]}"; wait' EXIT
for ((index = 0; index < coordinator_count; index++)); do
  srun --overlap --nodes=1 --ntasks=1 --nodelist="${hosts[index]}" halograph coordinator \
    --cluster "$HALOGRAPH_CLUSTER" --name "coordinator-$index" --directory "$state_directory/coordinator" &
  step_pids+=($!)
done
srun --overlap --ntasks-per-node=1 --cpus-per-task="$SLURM_CPUS_ON_NODE" --no-kill --wait=0 \
  halograph worker --cluster "$HALOGRAPH_CLUSTER" --directory "$state_directory/worker" &
step_pids+=($!)

for ((attempt = 0; attempt < 30; attempt++)); do
  halograph workers >/dev/null && break
done

# The job starts from the latest checkpoint below WORK_DIRECTORY: the exported one or, after an end without
# warning, one in an archive.
resume_flags=()
latest_manifest=$(find "$work_directory" -mindepth 1 -name '.*' -prune -o -name 'manifest.*.piece' \
  -printf '%T@ %h\n' | sort -n | tail -n 1)
if [[ -n "$latest_manifest" ]]; then
  resume_flags=(--resume-from "${latest_manifest#* }")
fi
job_id=$(halograph submit "$dataset" --workers "${#hosts[@]}" "${resume_flags[@]}" \
  --archive-directory "$work_directory/archive-$allocation" "$@")

is_ending=false
trap 'is_ending=true' USR1
halograph wait "$job_id" &
wait_pid=$!
exit_status=0
wait "$wait_pid" || exit_status=$?

if $is_ending; then
  kill "$wait_pid"
  halograph checkpoint "$job_id"
  halograph export "$job_id" --checkpoint --output "$work_directory/checkpoint-$allocation"
  scontrol requeue "$SLURM_JOB_ID"
elif ((exit_status == 0)); then
  halograph export "$job_id" --output "$work_directory/run"
else
  exit "$exit_status"
fi
