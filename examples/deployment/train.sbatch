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
# sbatch passes on the user's environment. These would filter the output of squeue, or refer to another cluster.
unset "${!SQUEUE_@}" SLURM_CLUSTERS HALOGRAPH_TOKEN_FILE
# srun reads these as its options, and they may be those of an allocation in which sbatch was run. Without them,
# each step gets all resources of its nodes.
unset "${!SLURM_MEM_@}" "${!SLURM_CPUS_PER_@}" "${!SLURM_CPU_@}" "${!SLURM_GPU@}" "${!SLURM_GRES@}" "${!SLURM_TRES_@}" \
  "${!SLURM_NTASKS@}" "${!SLURM_THREAD@}" "${!SLURM_DIST@}" SRUN_CPUS_PER_TASK SLURM_STD{IN,OUT,ERR}MODE \
  SLURM_{CONSTRAINT,CORE_SPEC,EXACT,EXCLUSIVE,HINT,IMMEDIATE,NPROCS,OVERCOMMIT,REMOTE_CWD,STEP_GRES,TIMELIMIT,WORKING_DIR}
# A job that a task of an array has submitted inherits these, and would requeue that task instead of itself.
if [[ -n "${SLURM_ARRAY_JOB_ID:-}" && $(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%K) == N/A ]]; then
  unset "${!SLURM_ARRAY_@}"
fi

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
srun=(srun --export=ALL --overlap --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0)
srun_process_ids=()
# Starts a coordinator or worker, unless the process that locked its directory is still running. With
# topology/tree, the leaf switch names the rack. Each earlier component of the address lists a whole level.
# shellcheck disable=SC2016
run_node=(bash -c 'directory="$0-$(uname -n)/$1"
  if [[ $SLURM_TOPOLOGY_ADDR_PATTERN == *switch.node ]]; then
    rack=${SLURM_TOPOLOGY_ADDR%."$SLURMD_NODENAME"} upper_levels=${SLURM_TOPOLOGY_ADDR_PATTERN%switch.node}
    rack=${rack#${upper_levels//switch/*}}
    export HALOGRAPH_RACK=${rack:${#rack} > 253 ? -253 : 0}
  fi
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

# Prints the checkpoint from which archive $1 continues: the highest step of its latest generation. An earlier
# generation may have archived a higher step that was never saved.
find_current_entry() {
  local manifest
  for manifest in "$1"/job-*/step-*-generation-*/manifest.*.piece; do
    if [[ ${manifest%/*} =~ step-([0-9]+)-generation-([0-9]+)$ ]]; then
      echo "${BASH_REMATCH[2]} ${BASH_REMATCH[1]} ${manifest%/*}"
    fi
  done | sort -k1,1n -k2,2n | tail -n 1 | cut -d ' ' -f 3-
}

# Adds the history pieces that only checkpoint $1 has to latest_entry, where --resume-from finds them.
keep_history_pieces() {
  local piece name copies
  for piece in "$1"/history-*.piece; do
    name=${piece##*/}
    copies=("$latest_entry/${name%%.*}".*.piece)
    # One of two unequal copies is damaged, so both stay.
    [[ ! -e "$latest_entry/$name" ]] || cmp -s "$piece" "$latest_entry/$name" || return
    ((${#copies[@]} == 0)) || continue
    cp "$piece" "$latest_entry/.history" && sync "$latest_entry/.history" &&
      mv "$latest_entry/.history" "$latest_entry/$name" && sync "$latest_entry" || return
  done
}

# Sets latest_entry and latest_step to the checkpoint to continue from, if there is one, and deletes all else that
# earlier allocations left.
prune_archives() {
  local directory entry step
  # Listed before the check, so that none belongs to a later owner.
  local directories=("$work_directory"/@(archive|cluster)-+([0-9])-+([0-9]))
  latest_entry=''
  latest_step=0
  for directory in "${directories[@]}"; do
    entry=$(find_current_entry "$directory")
    [[ $entry =~ step-([0-9]+)-generation-[0-9]+$ ]] || continue
    step=$((10#${BASH_REMATCH[1]}))
    if ((step > latest_step)) || { ((step == latest_step)) && [[ ! ${entry##*/} < ${latest_entry##*/} ]]; }; then
      latest_entry=$entry
      latest_step=$step
    fi
  done
  require_ownership
  for directory in "${directories[@]}"; do
    [[ "$latest_entry" != "$directory"/* && "$directory" != *"-$allocation" ]] || continue
    entry=$(find_current_entry "$directory")
    if [[ -z "$entry" ]] || keep_history_pieces "$entry"; then
      rm -rf "$directory"
    fi
  done
}

list_live_hosts() {
  local node_list
  node_list=$(squeue --noheader --jobs="$(get_slurm_job)" --format=%N) && [[ -n "$node_list" ]] &&
    scontrol show hostnames "$node_list"
}

# The name of Slurm's node $1 may be an alias that does not resolve.
get_node_address() {
  local description
  description=$(scontrol show node "$1") || return
  if [[ $description =~ NodeAddr=([^[:space:]]+) ]]; then
    echo "${BASH_REMATCH[1]}"
  else
    echo "$1"
  fi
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

# A file passes the process IDs to stop_cluster, because subshells start steps too.
start_step() {
  "${srun[@]}" "$@" --cluster "$HALOGRAPH_CLUSTER" &
  srun_process_ids+=($!)
  echo $! >>"$cluster_directory/srun-process-ids"
}

# Starts those whose node is a line of $1.
start_coordinators() {
  local index
  for ((index = 0; index < coordinator_count; index++)); do
    if grep -qxF "${hosts[index]}" <<<"$1"; then
      start_step --nodes=1 --ntasks=1 --nodelist="${hosts[index]}" "${run_node[@]}" coordinator \
        --name "coordinator-$index"
    fi
  done
}

start_workers() {
  start_step --nodes="$1" --ntasks="$1" --ntasks-per-node=1 "${run_node[@]}" worker
}

start_cluster() {
  local index addresses=()
  for ((index = 0; index < coordinator_count; index++)); do
    addresses+=("$(get_node_address "${hosts[index]}")")
  done
  halograph cluster init --directory "$cluster_directory" --dataset-root "$dataset" \
    --dataset-root "$work_directory" --coordinator "${addresses[@]}" >/dev/null
  start_coordinators "$(printf '%s\n' "${hosts[@]}")"
  start_workers "${#hosts[@]}"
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

# Does nothing on a node whose process is running. The subshell keeps the caller's $!.
restart_crashed_workers() (
  names=$(list_live_hosts) && start_workers "$(wc -l <<<"$names")"
)

# After a restart of the coordinators, the leader answers only once the workers that hold the metadata run.
restart_crashed_processes() (
  names=$(list_live_hosts) && start_coordinators "$names" && restart_crashed_workers
)

stop_cluster() {
  xargs -r -a "$cluster_directory/srun-process-ids" kill 2>/dev/null || true
  kill "${srun_process_ids[@]}" 2>/dev/null || true
  wait "${srun_process_ids[@]}" || true
}

delete_replicas() {
  local node_count
  # shellcheck disable=SC2016
  node_count=$(list_live_hosts | wc -l) &&
    timeout 60 "${srun[@]}" --nodes="$node_count" --ntasks="$node_count" --ntasks-per-node=1 \
      bash -c 'rm -rf "$0-$(uname -n)"' "$state_prefix"
}

# Sets start_flags to the flags that name the job's initial state, job_flags to the others, and worker_flags to
# their default.
split_flags() {
  local remaining_seconds
  start_flags=()
  job_flags=()
  worker_flags=(--workers "${#hosts[@]}")
  while (($# > 0)); do
    case "$1 ${2-}" in
      --archive-directory[\ =]*)
        exit_with_refusal "--archive-directory is not allowed: the script archives every checkpoint in $work_directory."
        ;;
      --@(initial-weights|resume-from|replay)\ ?* | --@(new-output-layer|allow-mismatch|allow-foreign-weights)\ @(on|off))
        start_flags+=("$1=$2")
        shift
        ;;
      --@(initial-weights|resume-from|replay|new-output-layer|allow-mismatch|allow-foreign-weights)[\ =]*)
        start_flags+=("$1")
        ;;
      --workers[\ =]*)
        worker_flags=()
        job_flags+=("$1")
        ;;
      *) job_flags+=("$1") ;;
    esac
    shift
  done
  remaining_seconds=$(sed -n "s/^$SLURM_JOB_ID //p" "$work_directory/.time-limit" 2>/dev/null) || true
  # The last flag overrides an earlier one and --config.
  [[ -z "$remaining_seconds" ]] || job_flags+=(--time-limit "$remaining_seconds")
}

# The job's status $1 shows how much of --time-limit remains for the later allocations of this Slurm job.
record_time_limit() {
  local record="$work_directory/.time-limit" limit
  [[ $1 =~ \"time_limit_seconds\":\ *([0-9.e+-]+) ]] && limit=${BASH_REMATCH[1]} &&
    [[ $1 =~ \"run_seconds\":\ *([0-9.e+-]+) ]] || return 0
  # A limit of 0 would mean none.
  if awk -v job="$SLURM_JOB_ID" "BEGIN { seconds = $limit - ${BASH_REMATCH[1]}"'
      printf "%s %.0f\n", job, (seconds < 1 ? 1 : seconds) }' >"$record.new"; then
    mv "$record.new" "$record" || true
  fi
}

# Prints nothing unless start_flags replay an unfinished job.
get_replay_end_step() {
  local flag original
  for flag in "${start_flags[@]}"; do
    original=${flag#--replay=}
    if [[ $flag == --replay=* ]] && grep -sqE '"is_finished": *false' "$original/summary.json"; then
      grep -c . "$original/history.jsonl" || true
    fi
  done | tail -n 1
}

# The last checkpoint of such a replay has the original's --steps and no record, so a job from it would train on.
has_replayed_unfinished_job() {
  local record="$work_directory/.replay-end-step"
  [[ " ${start_flags[*]}" == *" --replay="* && -s "$record" ]] && ((latest_step >= $(<"$record")))
}

# The archive replaces the state from which the first allocation started, and no other.
select_initial_state() {
  local record="$work_directory/.start-flags"
  if [[ -z "$latest_entry" ]]; then
    [[ ! -e "$work_directory/run/summary.json" ]] ||
      exit_with_refusal "$work_directory/run holds the results of a job that has no archive to continue from." \
        "Move them away, or choose another WORK_DIRECTORY."
    echo "${start_flags[*]}" >"$record"
    # The original's directory may change before the next allocation.
    get_replay_end_step >"$work_directory/.replay-end-step"
  elif [[ -n "${start_flags[*]}" && -f "$record" && "${start_flags[*]}" != "$(<"$record")" ]]; then
    exit_with_refusal "$work_directory holds a job that did not start with ${start_flags[*]}." \
      "Omit these flags to continue it, or choose another WORK_DIRECTORY."
  elif has_replayed_unfinished_job; then
    exit_with_refusal "The replay in $work_directory has reached the last step of its unfinished original." \
      "Omit --replay to train on from step $latest_step."
  else
    start_flags=(--resume-from "$latest_entry")
  fi
}

# Sets job_id. The upload of the initial state fails if a node fails during it, so an error is retried once.
submit_job() {
  local command=(halograph submit "$dataset" "${worker_flags[@]}"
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
      restart_crashed_processes || true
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

# Exports the job with the flags $@. A lost history piece must not keep back its weights.
export_job() {
  local errors status=0
  { errors=$(halograph export "$job_id" --overwrite "$@" 2>&1 >&3) || status=$?; } 3>&1
  [[ -z "$errors" ]] || echo "$errors" >&2
  [[ $status == 1 && $errors == *--recent-history* ]] || return "$status"
  halograph export "$job_id" --overwrite --recent-history "$@"
}

# A worker may be lost, or unable to write to the archive, so this copies the saved step from the replicas.
# It returns 5 if a piece has had no live holder for $1 seconds.
export_saved_step() {
  local archive="$work_directory/archive-$allocation" entry
  export_job --checkpoint --output "$archive/.export" --retry-timeout "$1" &&
    [[ $(cd "$archive/.export/checkpoint" && echo manifest.*) =~ step-([0-9]+)\.generation-([0-9]+) ]] || return
  printf -v entry '%s/step-%010d-generation-%06d' "$archive/$job_id" "${BASH_REMATCH[@]:1}"
  [[ -d "$entry" ]] || {
    mkdir -p "${entry%/*}" && mv -T "$archive/.export/checkpoint" "$entry" && sync "${entry%/*}" "$archive"
  }
}

# $1 is the job's status, which is requested by default. False also if that request fails.
is_archived() {
  # No step needs a history piece, and waiting would not restore a lost one.
  local pattern='"archive_error": *"("|[^"]* is archived without piece )'
  [[ ${1-$(halograph status "$job_id" --json)} =~ $pattern ]]
}

# Prints the job's status. Fails only if no coordinator answers after a restart.
get_progress() {
  halograph status "$job_id" --json ||
    { restart_crashed_processes >&2 && sleep 5 && halograph status "$job_id" --json; }
}

# Succeeds once the replicas are no longer the only copy of the saved step. Returns 5 if no coordinator answers.
archive_saved_step() {
  local progress step entries
  progress=$(get_progress) || return 5
  record_time_limit "$progress"
  # An uploaded step still has its source, and a lost one has no replica.
  if is_archived "$progress" || [[ $progress =~ \"archive_error\":\ *\"step\ [0-9]+\ was\ uploaded ||
    $progress =~ \"data_state\":\ *\"lost\" || ! $progress =~ \"saved_step\":\ *([0-9]+) ]]; then
    return 0
  fi
  printf -v step '%010d' "${BASH_REMATCH[1]}"
  entries=("$work_directory/archive-$allocation/$job_id/step-$step"-*)
  ((${#entries[@]} > 0)) || export_saved_step "$join_timeout_seconds" ||
    { (($? == 5)) && restart_crashed_workers && export_saved_step 60; } || return 1
}

# Keeps the allocation until archive_saved_step succeeds or the cluster is lost.
# shellcheck disable=SC2317
wait_for_archive() {
  until archive_saved_step; do
    (($? != 5)) || return 5
    echo "Waiting for the archive." >&2
    sleep 5
  done
}

# Slurm replaces no failed node or process. The job may be unable to shrink, and one of two nodes cannot save a step.
monitor_job() {
  local stalled_poll_count=0 progress
  halograph wait "$job_id" &
  while kill -0 $! 2>/dev/null; do
    is_unfinished_after_timeout || true
    if ! progress=$(halograph status "$job_id" --json); then
      restart_crashed_processes || true
      continue
    fi
    record_time_limit "$progress"
    if [[ $progress =~ \"state\":\ *\"(succeeded|failed|cancelled)\" ]]; then
      break
    elif [[ $progress =~ \"state\":\ *\"stalled\" ]]; then
      ((++stalled_poll_count))
      # Saves also need idle workers. A member that crashes again and again ends at the requeue limit instead.
      [[ $progress == *" have no worker"* ]] || restart_crashed_workers || true
    else
      stalled_poll_count=0
    fi
    if { ((stalled_poll_count > 4)) && [[ $progress == *" have no worker"* ]]; } ||
      { ((stalled_poll_count > 4 || ${#hosts[@]} == 2)) && has_lost_node; }; then
      archive_saved_step || continue
      kill $!
      return "$stalled_exit_status"
    fi
  done
  wait $!
}

# A `wait` that has never reached a coordinator ends with status 5 after seconds, instead of 15 minutes.
wait_for_job() {
  local status
  until monitor_job; do
    status=$?
    ((status == 5)) && get_progress >/dev/null || return "$status"
  done
}

# While the replicas are the only copy of the results, a failed export is repeated.
export_results() {
  local status
  while true; do
    require_ownership
    # Without flock, an export on a node that has failed leaves its claim, which no other node can find stale.
    rm -f "$work_directory"/run/.halograph-staging/lock.claim.*
    export_job --output "$work_directory/run" && return || status=$?
    ! is_archived || return "$status"
    echo "Repeating the export, because the results may not be archived." >&2
    sleep 30
    wait_for_job || return
  done
}

# A running job could save another step after the last check of the archive.
# shellcheck disable=SC2317
stop_job() {
  halograph cancel "$job_id" --no-save --retry-timeout 10 &>/dev/null || true
}

# The step that is already saved comes first, because a stalled job saves no other.
# shellcheck disable=SC2317
archive_checkpoint() {
  archive_saved_step || true
  halograph checkpoint "$job_id" --retry-timeout "$save_timeout_seconds" ||
    echo "The last steps are not saved, so the next allocation repeats them." >&2
  stop_job
  wait_for_archive
}

# Runs the command $2 for at most $1 seconds.
run_with_timeout() {
  timeout "$1" bash -c "shopt -s extglob nullglob; $(declare -f)
    $(declare -p job_id work_directory cluster_directory allocation hosts coordinator_count srun run_node \
      join_timeout_seconds save_timeout_seconds); $2"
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
((${#hosts[@]} > 1)) || exit_with_refusal "The allocation has one node, but a step is saved only on two." \
  "Pass --nodes=2 or more, or run halograph train."
prune_archives
select_initial_state
exec > >(copy_output) 2> >(copy_output >&2)
start_cluster

submit_job && exit_status=0 || exit_status=$?
may_delete_replicas=true
if ((exit_status == 0)); then
  # In the background, because the signal interrupts only the shell's `wait`.
  {
    trap '(($? == 0 || $? == 5)) || wait_for_archive || true' EXIT
    wait_for_start
    wait_for_job
    export_results
  } &
  job_process_id=$!
  exit_status=1
  if ! $is_ending; then
    wait $job_process_id && exit_status=0 || exit_status=$?
  fi
  # It must restart no process of the stopped cluster.
  if kill -KILL $job_process_id 2>/dev/null; then
    wait $job_process_id 2>/dev/null || true
    run_with_timeout "$save_timeout_seconds" archive_checkpoint || may_delete_replicas=false
  else
    run_with_timeout "$save_timeout_seconds" 'stop_job; archive_saved_step' || may_delete_replicas=false
  fi
fi

stop_cluster
if ! $may_delete_replicas; then
  echo "The archive may lack the saved step, so the nodes keep its replicas in $state_prefix-*/worker/jobs/$job_id." \
    "To continue from it, copy the files of all those directories into one, and pass it as --resume-from." >&2
elif ! delete_replicas; then
  echo "The nodes may still have the directories $state_prefix-*." >&2
fi
kill "$monitor_process_id" 2>/dev/null || true
require_ownership
# Status 1 is a refused request, and 5 means that the cluster cannot continue.
if ((exit_status == stalled_exit_status || exit_status == 5)) || { $is_ending && ((exit_status != 0)); } ||
  { ((exit_status == 1)) && has_lost_node; }; then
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
