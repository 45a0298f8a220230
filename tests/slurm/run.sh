#!/usr/bin/env bash
# Runs examples/deployment/train.sbatch under a real Slurm, whose four nodes are namespaces of this host. The
# job loses a node, requeues itself before its time limit, loses the node of its script, and finishes. A job
# array is refused its WORK_DIRECTORY.
# Needs root and the Debian packages slurmctld, slurmd, slurm-client, munge, iproute2 and jq. It takes about
# five minutes, so scripts/test.sh does not run it.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/../..")
if (($$ != 1)); then
  # The namespaces hide the host's files and network from Slurm, and end every process at exit.
  exec unshare --net --mount --uts --pid --fork --mount-proc --kill-child bash "$0"
fi

mount -t tmpfs tmpfs /run
mkdir -p /run/{munge,shared/bin}
cp "${HALOGRAPH_BINARY:-$repository/build/release/halograph}" /run/shared/bin/halograph
cd /run/shared
export PATH="$PWD/bin:$PATH" SLURM_CONF="$PWD/slurm.conf" TMPDIR=/run/local
trap 'tail -n 40 slurm-1.out' ERR

wait_until() {
  echo "$SECONDS s: waiting until $*"
  local deadline=$((SECONDS + 240))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || return 1
    sleep 0.5
  done
}

start_node() {
  ip netns add "node$1"
  ip link add "port$1" master switch up type veth peer eth0 netns "node$1"
  ip -n "node$1" address add "10.0.0.$1/24" dev eth0
  ip -n "node$1" link set eth0 up
  ip -n "node$1" link set lo up
  nsenter --net="/run/netns/node$1" unshare --uts --mount bash -c \
    "hostname node$1 && mount -t tmpfs tmpfs /run/local && mkdir /run/local/slurmd && exec slurmd"
}

power_off_node() {
  ip link delete "port$1"
  ip netns pids "node$1" | xargs kill -KILL || true # A process may have ended meanwhile.
  ip netns delete "node$1"
}

# Whether the job of the allocation with the restart count $1 satisfies the jq condition $2.
check_job() {
  halograph list --json --retry-timeout 0 --cluster "work/cluster-1-$1/cluster.json" >jobs.json &&
    jq -e ".jobs[0] | $2" jobs.json
}

has_slurm_job_field() { [[ "$(scontrol show job 1)" == *"$1"* ]]; }

hostname head
{
  echo "127.0.0.1 localhost"
  echo "10.0.0.100 head"
  for index in 1 2 3 4; do echo "10.0.0.$index node$index"; done
} >hosts
mount --bind hosts /etc/hosts
ip link set lo up
ip link add switch up address 02:00:00:00:00:01 type bridge
ip address add 10.0.0.100/24 dev switch
# The last two lines are site defaults that the script must override.
cat >slurm.conf <<END
ClusterName=test
SlurmctldHost=head
SlurmUser=root
StateSaveLocation=/run/shared/state
SlurmctldLogFile=/run/shared/slurmctld.log
SlurmdLogFile=/run/shared/%n.log
SlurmdSpoolDir=/run/local/slurmd
SlurmdPidFile=/run/local/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=2
AuthInfo=cred_expire=10
SlurmdTimeout=15
ReturnToService=2
NodeName=node[1-4] CPUs=2 RealMemory=4000
PartitionName=all Nodes=ALL Default=YES
DefMemPerCPU=10
KillOnBadExit=1
END
mungekey --keyfile munge.key
munged --force --key-file munge.key --log-file munge.log --seed-file munge.seed
mkdir state /run/local
slurmctld
for index in 1 2 3 4; do start_node "$index"; done

halograph generate road-sensor --nodes 100000 --output graph
halograph prepare graph --output dataset
halograph train dataset --workers 1 --threads 1 --steps 1 --output initial
# The steps are in a file, so that the test decides in which allocation the job ends.
echo "steps = 1000000" >job.toml
sbatch --nodes=4 --time=13 "$repository/examples/deployment/train.sbatch" dataset work --config job.toml \
  --threads 1 --checkpoint-interval 200 --initial-weights initial/model.safetensors

wait_until check_job 0 '.saved_step > 0'
has_slurm_job_field mem=16000M
# These tasks start once job 1 is requeued.
sbatch --nodes=1 --time=13 --array=1-2 "$repository/examples/deployment/train.sbatch" dataset work --steps 1
power_off_node 2
wait_until check_job 0 '.workers == 3 and .state == "running"'
step=$(check_job 0 .step)
start_node 2

wait_until check_job 1 '.state == "running"'
check_job 1 ".workers == 4 and .saved_step > $step"
step=$(check_job 1 .step)
wait_until check_job 1 ".saved_step > $step"
power_off_node 1
wait_until has_slurm_job_field Restarts=2
start_node 1
wait_until has_slurm_job_field JobState=PENDING
step_count=$((10#$(basename work/archive-1-1/job-*/step-* | cut -d- -f2) + 500))
echo "steps = $step_count" >job.toml

wait_until has_slurm_job_field JobState=COMPLETED
(($(grep -l 'is in use by Slurm job 1 ' slurm-2_[12].out | wc -l) == 2))
jq -e --slurp "map(.step) == [range(1; $step_count + 1)]" work/run/history.jsonl
[[ "$(echo work/*)" == "work/archive-1-2 work/cluster-1-2 work/run" ]]
for index in 1 2 3 4; do
  process_id=$(ip netns pids "node$index" | head -n 1)
  [[ -d "/proc/$process_id/root/run/local/slurmd" && ! -e "/proc/$process_id/root/run/local/halograph-1-2-node$index" ]]
done
echo "Passed after $SECONDS s: three allocations computed each of $step_count steps once."
