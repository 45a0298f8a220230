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
# A WORK_DIRECTORY serves one Slurm job at a time, so give each job of a sweep its own.
set -euo pipefail
shopt -s extglob nullglob

# Must be less than the time in --signal.
save_timeout_seconds=480
# The job starts on the workers that have joined once their number has not changed for this long.
join_timeout_seconds=${HALOGRAPH_JOIN_TIMEOUT:-30}
# No command of halograph has this status.
stalled_exit_status=75
# The script fails once this many allocations without a failed node have ended at the same archived step.
max_repeated_allocation_count=3

is_ending=false
trap 'is_ending=true' USR1

dataset=$(realpath "$1")
mkdir -p "$2"
work_directory=$(realpath "$2")
shift 2

allocation="$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}"
cluster_directory="$work_directory/cluster-$allocation"
owner_directory="$work_directory/.owners"
# Each node appends its name, because TMPDIR may be shared.
state_prefix="${TMPDIR:-/tmp}/halograph-$allocation"
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
coordinator_count=$((${#hosts[@]} >= 3 ? 3 : 1))
export HALOGRAPH_CLUSTER="$cluster_directory/cluster.json"
# The loss of one process or node must not end the others.
srun=(srun --overlap --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0)
srun_process_ids=()
# Starts a coordinator or worker, unless the process that locked its directory is still running. With
# topology/tree, the switches above a node name its rack.
# shellcheck disable=SC2016
run_node=(bash -c 'directory="$0-$(uname -n)/$1"
  [[ $SLURM_TOPOLOGY_ADDR_PATTERN != *switch.node ]] || export HALOGRAPH_RACK=${SLURM_TOPOLOGY_ADDR%."$SLURMD_NODENAME"}
  { kill -0 $(cat "$directory/lock"); } 2>/dev/null || exec halograph "$@" --directory "$directory"' "$state_prefix")

exit_with_refusal() {
  echo "$*" >&2
  exit 2
}

# One task of an array has the SLURM_JOB_ID that names all tasks in Slurm's commands.
get_slurm_job() {
  echo "${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_JOB_ID:+_$SLURM_ARRAY_TASK_ID}"
}

# Prints the state of Slurm job $1, ENDED for every final state, or the error of squeue.
get_slurm_job_state() {
  local output attempt
  for ((attempt = 0; attempt < 30; attempt++)); do
    # A job that is completing may end or be requeued.
    if output=$(squeue --noheader --states=all --jobs="$1" --format=%T 2>&1); then
      [[ "$output" == *COMPLETING ]] || break
    elif [[ "$output" == *"Invalid job id"* ]]; then
      output=''
      break
    fi
    output=${output:-squeue failed}
    sleep 5
  done
  case "${output##*$'\n'}" in
    '' | BOOT_FAIL | CANCELLED | COMPLETED | DEADLINE | FAILED | NODE_FAIL | OUT_OF_MEMORY | PREEMPTED | TIMEOUT)
      echo ENDED
      ;;
    *) echo "$output" ;;
  esac
}

count_owners() {
  local links=("$owner_directory"/+([0-9]))
  echo "${#links[@]}"
}

# Sets owner_index. The symbolic link with the highest number names the owner of WORK_DIRECTORY. Only one job
# can create the next link, on every shared file system, whereas flock may be local to a node and would end
# at a requeue. See journal/slurm-work-directory-lock.md.
acquire_work_directory() {
  # squeue may not show the jobs of another cluster or user.
  local scope="${SLURM_CLUSTER_NAME:-}:$UID" owner state
  mkdir -p "$owner_directory"
  while true; do
    owner_index=$(count_owners)
    owner=released
    ((owner_index == 0)) || owner=$(readlink -v "$owner_directory/$owner_index")
    if [[ "$owner" != released && "$owner" != "$scope:$(get_slurm_job)" ]]; then
      [[ "${owner%:*}" == "$scope" ]] ||
        exit_with_refusal "$work_directory belongs to a job of another cluster or user (CLUSTER:UID:JOB is $owner)." \
          "Choose another WORK_DIRECTORY, or delete $owner_directory if that job has ended."
      state=$(get_slurm_job_state "${owner##*:}")
      [[ "$state" == ENDED ]] ||
        exit_with_refusal "$work_directory is in use by Slurm job ${owner##*:} ($state)." \
          "Choose another WORK_DIRECTORY, or submit with --dependency=afterany:${owner##*:} to continue that job."
    fi
    ((++owner_index))
    ! ln -sT "$scope:$(get_slurm_job)" "$owner_directory/$owner_index" || return 0
    (($(count_owners) >= owner_index)) || exit 1
  done
}

# The script may outlive its allocation on a node that Slurm cannot reach.
require_ownership() {
  (($(count_owners) <= owner_index)) || exit_with_refusal "A later allocation has taken over $work_directory."
}

release_work_directory() {
  ln -sT released "$owner_directory/$((owner_index + 1))" || true
}

# Sets latest_step to the highest complete step and latest_archive to its archive, if there is one, and
# deletes all else that earlier allocations left.
prune_archives() {
  local manifest latest_manifest='' step directory
  # Listed before the check, so that none belongs to a later owner.
  local directories=("$work_directory"/@(archive|cluster)-+([0-9])-+([0-9]))
  latest_step=0
  for manifest in "$work_directory"/archive-+([0-9])-+([0-9])/job-*/step-*/manifest.*.piece; do
    step=${manifest##*/step-}
    step=$((10#${step%%-*}))
    if ((step >= latest_step)); then
      latest_manifest=$manifest
      latest_step=$step
    fi
  done
  latest_archive=${latest_manifest%/job-*}
  require_ownership
  for directory in "${directories[@]}"; do
    if [[ "$directory" != "$latest_archive" && "$directory" != *"-$allocation" ]]; then
      rm -rf "$directory"
    fi
  done
}

list_live_hosts() {
  local node_list
  node_list=$(squeue --noheader --jobs="$(get_slurm_job)" --format=%N) && scontrol show hostnames "$node_list"
}

has_lost_node() {
  local names
  names=$(list_live_hosts) && (($(wc -l <<<"$names") < ${#hosts[@]}))
}

# With --no-kill, Slurm keeps the allocation when this script's node $1 fails, although nothing would export
# the results. Every node runs this function. Node N polls N times less often, which spares Slurm's controller.
# shellcheck disable=SC2317
requeue_after_node_failure() {
  local names
  while sleep $((20 * (SLURM_PROCID > 1 ? SLURM_PROCID : 1))); do
    if names=$(list_live_hosts) && ! grep -qxF "$1" <<<"$names"; then
      scontrol requeue "$(get_slurm_job)"
    fi
  done
}

start_cluster() {
  halograph cluster init --directory "$cluster_directory" --dataset-root "$dataset" \
    --dataset-root "$work_directory" --coordinator "${hosts[@]:0:coordinator_count}" >/dev/null
  local index
  for ((index = 0; index < coordinator_count; index++)); do
    "${srun[@]}" --nodes=1 --ntasks=1 --nodelist="${hosts[index]}" "${run_node[@]}" coordinator \
      --name "coordinator-$index" --cluster "$HALOGRAPH_CLUSTER" &
    srun_process_ids+=($!)
  done
  "${srun[@]}" --ntasks="${#hosts[@]}" --ntasks-per-node=1 "${run_node[@]}" worker --cluster "$HALOGRAPH_CLUSTER" &
  srun_process_ids+=($!)
  "${srun[@]}" --ntasks="${#hosts[@]}" --ntasks-per-node=1 bash -c \
    "$(declare -f get_slurm_job list_live_hosts requeue_after_node_failure); requeue_after_node_failure ${hosts[0]}" &
  monitor_process_id=$!
  # A client gives up within seconds while no coordinator listens yet.
  for ((index = 0; index < 100; index++)); do
    if halograph workers --retry-timeout 3 &>/dev/null || has_lost_node; then
      break
    fi
  done
}

# A subshell calls this function, so a file passes the process ID to remove_cluster.
restart_crashed_workers() (
  node_count=$(list_live_hosts | wc -l) || exit
  "${srun[@]}" --nodes="$node_count" --ntasks="$node_count" --ntasks-per-node=1 "${run_node[@]}" worker \
    --cluster "$HALOGRAPH_CLUSTER" &
  echo $! >>"$cluster_directory/srun-process-ids"
)

# Stops the cluster and deletes its replicas from the nodes.
remove_cluster() {
  local node_count
  xargs -r -a "$cluster_directory/srun-process-ids" kill 2>/dev/null
  kill "${srun_process_ids[@]}" 2>/dev/null
  wait "${srun_process_ids[@]}"
  # shellcheck disable=SC2016
  node_count=$(list_live_hosts | wc -l) &&
    timeout 60 "${srun[@]}" --nodes="$node_count" --ntasks="$node_count" --ntasks-per-node=1 \
      bash -c 'rm -rf "$0-$(uname -n)"' "$state_prefix"
}

# Sets start_flags to the flags that name the job's initial state, and job_flags to the others.
split_flags() {
  start_flags=()
  job_flags=()
  while (($# > 0)); do
    case "$1 ${2-}" in
      --archive-directory[\ =]*)
        exit_with_refusal "--archive-directory is not allowed: the script archives every checkpoint in $work_directory."
        ;;
      --@(initial-weights|resume-from|replay)\ ?* | --@(new-output-layer|allow-mismatch)\ @(on|off))
        start_flags+=("$1=$2")
        shift
        ;;
      --@(initial-weights|resume-from|replay|new-output-layer|allow-mismatch)[\ =]*) start_flags+=("$1") ;;
      *) job_flags+=("$1") ;;
    esac
    shift
  done
}

# The archive replaces the state from which the first allocation started, and no other.
select_initial_state() {
  local record="$work_directory/.start-flags"
  if [[ -z "$latest_archive" ]]; then
    [[ ! -e "$work_directory/run/summary.json" ]] ||
      exit_with_refusal "$work_directory/run holds the results of a job that has no archive to continue from." \
        "Move them away, or choose another WORK_DIRECTORY."
    echo "${start_flags[*]}" >"$record"
  elif [[ -n "${start_flags[*]}" && -f "$record" && "${start_flags[*]}" != "$(<"$record")" ]]; then
    exit_with_refusal "$work_directory holds a job that did not start with ${start_flags[*]}." \
      "Omit these flags to continue it, or choose another WORK_DIRECTORY."
  else
    start_flags=(--resume-from "$latest_archive")
  fi
}

# Sets job_id. The upload of the initial state fails if a node fails during it, so an error is retried once.
submit_job() {
  local command=(halograph submit "$dataset" --workers "${#hosts[@]}"
    --archive-directory "$work_directory/archive-$allocation" "${start_flags[@]}" "${job_flags[@]}") status=0
  job_id=$("${command[@]}") || status=$?
  ((status == 1)) || return "$status"
  sleep "$join_timeout_seconds"
  job_id=$("${command[@]}")
}

is_unfinished_after_timeout() {
  local status=0
  halograph wait "$job_id" --timeout "$join_timeout_seconds" --quiet 2>/dev/null || status=$?
  ((status == 6))
}

# A job that has not run yet waits for all of its workers, including that of a node that has failed.
wait_for_start() {
  local worker_count previous_count=''
  while is_unfinished_after_timeout; do
    worker_count=$(halograph status "$job_id" --json | sed -n 's/.* but the cluster has \([0-9]*\) usable.*/\1/p') || {
      ! has_lost_node || return 5
      continue
    }
    if [[ -z "$worker_count" ]]; then
      break
    elif ((worker_count == 0)); then
      ! has_lost_node || return 1
    elif [[ "$worker_count" == "$previous_count" ]]; then
      halograph cancel "$job_id"
      halograph resume "$job_id" --workers "$worker_count"
    fi
    previous_count=$worker_count
  done
}

# A lost worker never repeats a failed write to the archive, so this copies the saved step from the replicas.
# It returns 5 if a piece has had no live holder for $1 seconds.
archive_saved_step() {
  local archive="$work_directory/archive-$allocation" entry
  halograph export "$job_id" --checkpoint --output "$archive/.export" --overwrite --retry-timeout "$1" &&
    [[ $(cd "$archive/.export/checkpoint" && echo manifest.*) =~ step-([0-9]+)\.generation-([0-9]+) ]] || return
  printf -v entry '%s/step-%010d-generation-%06d' "$archive/$job_id" "${BASH_REMATCH[@]:1}"
  [[ -d "$entry" ]] || {
    mkdir -p "${entry%/*}" && mv -T "$archive/.export/checkpoint" "$entry" && sync "${entry%/*}" "$archive"
  }
}

# Slurm replaces no failed node or worker. The job may be unable to shrink, and one of two nodes cannot save a step.
wait_for_job() {
  local stalled_poll_count=0 progress
  halograph wait "$job_id" &
  while kill -0 $! 2>/dev/null && is_unfinished_after_timeout; do
    progress=$(halograph status "$job_id" --json) || continue
    if [[ $progress =~ \"state\":\ *\"stalled\" ]]; then
      ((++stalled_poll_count))
    else
      stalled_poll_count=0
    fi
    if { ((stalled_poll_count > 4)) && [[ $progress == *" have no worker"* ]]; } ||
      { ((stalled_poll_count > 4 || ${#hosts[@]} == 2)) && has_lost_node; }; then
      # A requeue deletes the replicas. An uploaded step still has its source.
      [[ $progress =~ \"archive_error\":\ *\"step\ [0-9]+\ was\ uploaded ]] ||
        is_archived "$progress" ||
        archive_saved_step "$join_timeout_seconds" ||
        { (($? == 5)) && restart_crashed_workers && archive_saved_step 60; } || continue
      kill $!
      return "$stalled_exit_status"
    fi
  done
  wait $!
}

# $1 is the job's status, which is requested by default. False also if that request fails.
is_archived() {
  # No step needs a history piece, and waiting would not restore a lost one.
  local pattern='"archive_error": *"("|[^"]* is archived without piece )'
  [[ ${1-$(halograph status "$job_id" --json)} =~ $pattern ]]
}

# While the replicas are the only copy of the results, a failed export is repeated.
export_results() {
  local status
  while true; do
    require_ownership
    halograph export "$job_id" --output "$work_directory/run" --overwrite && return || status=$?
    ! is_archived || return "$status"
    echo "Repeating the export, because the results may not be archived." >&2
    sleep 30
    # Fails once no coordinator has answered for 15 minutes.
    halograph wait "$job_id" --quiet || return
  done
}

# shellcheck disable=SC2317
archive_checkpoint() {
  while halograph checkpoint "$job_id" --retry-timeout "$1"; do
    ! is_archived || return 0
    echo "Waiting for the archive." >&2
    sleep 5
  done
  return 1
}

# Records the archived step at which this allocation ends. Workers that always crash, as for lack of memory,
# would otherwise requeue the job forever.
has_reached_requeue_limit() {
  local record="$work_directory/.requeued-steps"
  ! has_lost_node && prune_archives && echo "$SLURM_JOB_ID $latest_step" >>"$record" &&
    (($(grep -cxF "$SLURM_JOB_ID $latest_step" "$record") >= max_repeated_allocation_count))
}

# The log may be on a full file system, and a failed write must not fail a command.
copy_output() {
  local line
  while IFS= read -r line; do
    printf '%s\n' "$line" 2>/dev/null || true
  done
}

split_flags "$@"
acquire_work_directory
prune_archives
select_initial_state
exec > >(copy_output) 2> >(copy_output >&2)
start_cluster

submit_job && exit_status=0 || exit_status=$?
if ((exit_status == 0)); then
  # In the background, because the signal interrupts only the shell's `wait`.
  {
    wait_for_start
    wait_for_job
    export_results
  } &
  exit_status=1
  if ! $is_ending; then
    wait $! && exit_status=0 || exit_status=$?
  fi
  if $is_ending && ((exit_status != 0)); then
    job_id=$job_id timeout "$save_timeout_seconds" \
      bash -c "$(declare -f is_archived archive_checkpoint); archive_checkpoint $save_timeout_seconds" ||
      echo "The last steps are not saved, so the next allocation repeats them." >&2
  fi
fi

remove_cluster || echo "The nodes may still have the directories $state_prefix-*." >&2
kill "$monitor_process_id" 2>/dev/null || true
require_ownership
# Status 1 is a refused request, and 5 means that the cluster cannot continue.
if ((exit_status == stalled_exit_status)) || { $is_ending && ((exit_status != 0)); } ||
  { ((exit_status == 1 || exit_status == 5)) && has_lost_node; }; then
  if has_reached_requeue_limit; then
    echo "The job is not requeued: $max_repeated_allocation_count allocations ended at archived step $latest_step," \
      "although no node failed. Check this log for crashes and out-of-memory kills." >&2
    release_work_directory
    exit "$stalled_exit_status"
  fi
  scontrol requeue "$(get_slurm_job)"
  exit
fi
prune_archives
release_work_directory
exit "$exit_status"
